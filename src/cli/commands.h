// Each function is defined in <name>_command.cpp and adds one subcommand to `program`.
#pragma once

#include "cli/command.h"

namespace tallytree {

void add_plan_command(Command& program);

}  // namespace tallytree
