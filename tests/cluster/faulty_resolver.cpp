// An LD_PRELOAD library. A name that ends in ".test" resolves by the file
// $RESOLVER_DIRECTORY/<name>, which holds an address and the milliseconds that a lookup takes.
// Without it, the lookup fails.
#include <dlfcn.h>
#include <netdb.h>

#include <chrono>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string>
#include <thread>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): glibc's names are reserved.
extern "C" int getaddrinfo(const char* name, const char* service, const addrinfo* hints,
                           addrinfo** result) {
  const auto resolve = reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  if (name == nullptr || !std::string_view(name).ends_with(".test")) {
    return resolve(name, service, hints, result);
  }
  std::string address;
  int delay_ms = 0;
  std::ifstream(std::filesystem::path(secure_getenv("RESOLVER_DIRECTORY")) / name) >> address >>
      delay_ms;
  std::this_thread::sleep_for(std::chrono::milliseconds(delay_ms));
  return address.empty() ? EAI_AGAIN : resolve(address.c_str(), service, hints, result);
}
