add_tallytree_library(dashboard tallytree_client tallytree_http)

# Embeds the page in the executable.
set(content_type.html text/html)
set(content_type.css text/css)
set(content_type.js text/javascript)
set(web_assets "")
foreach(name dashboard.html dashboard.css dashboard.js alarms.js elements.js health.js sales.js
        seats.js tree.js)
  file(READ web/${name} body)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS web/${name})
  get_filename_component(extension ${name} LAST_EXT)
  string(REPLACE dashboard.html "" path /${name})
  string(APPEND web_assets "\n{\"${path}\", \"${content_type${extension}}; charset=utf-8\", "
                           "R\"asset(${body})asset\"},")
endforeach()
configure_file(web_assets.cpp.in web_assets.cpp @ONLY)
target_sources(tallytree_dashboard PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/web_assets.cpp)
