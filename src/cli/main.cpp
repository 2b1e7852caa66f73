#include "cli/commands.h"

namespace tallytree {
namespace {

// The help lists the commands in this order.
void add_commands([[maybe_unused]] Command& program) {}

}  // namespace
}  // namespace tallytree

int main(int argc, char** argv) {
  return tallytree::run_command_line(argc, argv, tallytree::add_commands);
}
