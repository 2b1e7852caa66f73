find_library(ISAL_LIBRARY isal REQUIRED)
add_tallytree_library(http tallytree_pipeline ${ISAL_LIBRARY})
