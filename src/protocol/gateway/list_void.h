#pragma once

#include "protocol/gateway/task_runner.h"

namespace tallytree {

// Voids a key in every existing sale of a list, so that no delayed attempt of a claim with that
// list can take a seat, wherever it stops.
void run_operation(TaskRunner& runner, const TaskPointer& task, const VoidListedKey& operation);

}  // namespace tallytree
