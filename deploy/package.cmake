# Install rules, and the Debian package that `cpack` writes to dist/.
set(deploy_directory ${CMAKE_CURRENT_LIST_DIR})

install(TARGETS tallytree DESTINATION bin)
install(DIRECTORY ${deploy_directory}/systemd/ DESTINATION lib/systemd/system)
install(PROGRAMS ${deploy_directory}/prepare-node DESTINATION lib/tallytree)
install(FILES ${deploy_directory}/alerts.yml DESTINATION share/doc/tallytree/deploy)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs DESTINATION share/doc/tallytree)
# These keep their paths relative to docs/, whose commands and links name them.
install(DIRECTORY ${PROJECT_SOURCE_DIR}/examples ${PROJECT_SOURCE_DIR}/clients
        DESTINATION share/doc/tallytree USE_SOURCE_PERMISSIONS
        PATTERN node_modules EXCLUDE PATTERN dist EXCLUDE PATTERN __pycache__ EXCLUDE)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/bench/scenarios DESTINATION share/doc/tallytree/bench)
install(FILES ${PROJECT_SOURCE_DIR}/README.md ${PROJECT_SOURCE_DIR}/CHANGELOG.md
        DESTINATION share/doc/tallytree)
install(FILES ${PROJECT_SOURCE_DIR}/LICENSE DESTINATION share/doc/tallytree RENAME copyright)
# The notices of the libraries whose code the binary contains: static and header-only ones.
foreach(package libboost-json1.81-dev libcli11-dev libfccp-dev libfmt-dev libipsec-mb-dev
        libsodium-dev libspdlog-dev libssl-dev libtomlplusplus-dev)
  file(REAL_PATH /usr/share/doc/${package}/copyright notice)
  if(EXISTS ${notice})
    install(FILES ${notice} DESTINATION share/doc/tallytree/notices RENAME ${package})
  elseif(NOT package STREQUAL "libipsec-mb-dev" OR IPSEC_MB_LIBRARY)
    install(CODE "message(FATAL_ERROR \"the package needs the license notice ${notice}\")")
  endif()
endforeach()

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "distributed exact ticket counter")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
    "Grants unique, ordered seat numbers over HTTP and RESP through a combining tree.")
set(CPACK_PACKAGE_CONTACT "tallytree maintainers <maintainers@tallytree.example>")
set(CPACK_PACKAGE_DIRECTORY ${PROJECT_SOURCE_DIR}/dist)
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION database)
# procps provides /bin/kill for ExecReload, and passwd useradd for prepare-node.
set(CPACK_DEBIAN_PACKAGE_DEPENDS "adduser, passwd, procps")
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${deploy_directory}/debian/postinst
                                       ${deploy_directory}/debian/prerm
                                       ${deploy_directory}/debian/postrm)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
