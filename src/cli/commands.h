// Each add_* function is defined in <name>_command.cpp and adds one subcommand to `program`.
#pragma once

#include "cli/command.h"

namespace tallytree {

// Runs the command in `argv` and returns the exit code.
[[nodiscard]] int run_program(int argc, const char* const* argv);

void add_bench_command(Command& program);
void add_changes_command(Command& program);
void add_check_command(Command& program);
void add_dashboard_command(Command& program);
void add_demo_command(Command& program);
void add_init_command(Command& program);
void add_load_command(Command& program);
void add_node_command(Command& program);
void add_plan_command(Command& program);
void add_sale_command(Command& program);
void add_sale_export_commands(Command& sale);
void add_secrets_command(Command& program);
void add_shards_command(Command& program);
void add_status_command(Command& program);
void add_tour_command(Command& program);
void add_tour_export_command(Command& tour);
void add_up_command(Command& program);

}  // namespace tallytree
