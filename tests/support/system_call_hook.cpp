#include "support/system_call_hook.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <string>
#include <utility>

namespace tallytree {
namespace {

std::atomic<const SystemCallHook::Handler*> current_handler = nullptr;

template <class... Arguments>
long run_system_call(SystemCall call, long number, int descriptor, Arguments... arguments) {
  if (const auto* handler = current_handler.load()) {
    const auto path = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor));
    if (const int error_number = (*handler)(call, path)) {
      errno = error_number;
      return -1;
    }
  }
  // No test cuts real power, and thousands of real syncs would take minutes on a slow disk.
  return call == SystemCall::kSync ? 0 : syscall(number, descriptor, arguments...);
}

}  // namespace

SystemCallHook::SystemCallHook(Handler handler) : handler_(std::move(handler)) {
  current_handler = &handler_;
}

SystemCallHook::~SystemCallHook() { current_handler = nullptr; }

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t pread(int descriptor, void* data, size_t size, off_t offset) {
  return run_system_call(SystemCall::kRead, SYS_pread64, descriptor, data, size, offset);
}

extern "C" ssize_t pwrite(int descriptor, const void* data, size_t size, off_t offset) {
  return run_system_call(SystemCall::kWrite, SYS_pwrite64, descriptor, data, size, offset);
}

extern "C" int fallocate(int descriptor, int mode, off_t offset, off_t size) {
  return static_cast<int>(
      run_system_call(SystemCall::kAllocate, SYS_fallocate, descriptor, mode, offset, size));
}

extern "C" int fdatasync(int descriptor) {
  return static_cast<int>(run_system_call(SystemCall::kSync, SYS_fdatasync, descriptor));
}

extern "C" int fsync(int descriptor) {
  return static_cast<int>(run_system_call(SystemCall::kSync, SYS_fsync, descriptor));
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

}  // namespace tallytree
