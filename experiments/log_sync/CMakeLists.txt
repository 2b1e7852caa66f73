foreach(name log_store_experiment log_sync_experiment)
  add_executable(${name} ${name}.cpp)
  target_link_libraries(${name} PRIVATE tallytree_storage)
endforeach()
