#include "cli/commands.h"

namespace tallytree {
namespace {

// The help lists the commands in this order.
void add_commands(Command& program) {
  add_demo_command(program);
  add_up_command(program);
  add_plan_command(program);
  add_node_command(program);
  add_init_command(program);
  add_shards_command(program);
  add_status_command(program);
  add_sale_command(program);
  add_tour_command(program);
  add_changes_command(program);
  add_dashboard_command(program);
  add_secrets_command(program);
  add_load_command(program);
  add_check_command(program);
  add_bench_command(program);
}

}  // namespace

int run_program(int argc, const char* const* argv) {
  return run_command_line(argc, argv, add_commands);
}

}  // namespace tallytree
