// system_call_hook.cpp replaces pread, pwrite, fallocate, fdatasync and fsync, so that tests can
// observe, delay and fail them without a hook in the production code.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>

namespace tallytree {

enum class SystemCall : std::uint8_t { kRead, kWrite, kAllocate, kSync };

// While it exists, its handler runs before each such call, on the calling thread. Create it before
// the store whose calls it handles, and destroy it after that store.
class SystemCallHook {
 public:
  // Returns the errno with which the call fails, or 0 to let it proceed.
  using Handler = std::function<int(SystemCall call, const std::filesystem::path& path)>;

  explicit SystemCallHook(Handler handler);
  ~SystemCallHook();
  SystemCallHook(const SystemCallHook&) = delete;
  SystemCallHook& operator=(const SystemCallHook&) = delete;

 private:
  Handler handler_;
};

}  // namespace tallytree
