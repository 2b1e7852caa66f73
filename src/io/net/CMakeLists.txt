find_package(OpenSSL 3.0 REQUIRED)
add_tallytree_library(net tallytree_wire OpenSSL::SSL Threads::Threads)

# See openssl_wrappers.cpp. Another version may have other parameters.
if(OPENSSL_USE_STATIC_LIBS AND OPENSSL_VERSION VERSION_LESS 3.1)
  foreach(function ossl_x25519_public_from_private ssl_log_secret)
    target_link_options(tallytree_net PUBLIC -Wl,--wrap=${function},--undefined=__wrap_${function})
  endforeach()
endif()

if(OPENSSL_USE_STATIC_LIBS)
  find_library(IPSEC_MB_LIBRARY libIPSec_MB.a)
endif()
find_library(IPSEC_MB_LIBRARY IPSec_MB)
if(IPSEC_MB_LIBRARY)
  set_source_files_properties(aes_gcm.cpp PROPERTIES COMPILE_DEFINITIONS
                              "TALLYTREE_HAS_IPSEC_MB;LINUX")
  target_link_libraries(tallytree_net PRIVATE ${IPSEC_MB_LIBRARY})
elseif(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  message(WARNING "libipsec-mb-dev is not installed, so TLS uses OpenSSL's slower record layer")
endif()
