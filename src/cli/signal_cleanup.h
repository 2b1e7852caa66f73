#pragma once

#include <string>

namespace tallytree {

// Makes SIGINT, SIGTERM, SIGHUP and SIGPIPE remove `path` before they end the process. A signal
// that the process ignores stays ignored. Call it at most once.
void remove_file_on_signal(const std::string& path);

}  // namespace tallytree
