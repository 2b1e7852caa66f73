#pragma once

namespace tallytree {

// Process 1 of a container inherits every orphan, and ignores each signal for which it has no
// handler. If this is process 1, the call therefore returns in a child. Process 1 then only
// forwards signals to that child, reaps processes, and exits with the child's code, or 128 plus its
// fatal signal. Call it before any thread starts. Throws std::system_error.
void fork_if_init_process();

}  // namespace tallytree
