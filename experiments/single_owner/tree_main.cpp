// One owner behind the production combining tree.
#include "cli/commands.h"
#include "single_owner/owner_factory.h"

int main(int argc, char** argv) {
  using namespace tallytree;
  const auto factory =
      std::make_shared<experiments::OwnerFactory>(Role::kShard, experiments::OwnerOptions());
  return run_program(argc, argv, {.node_factory = factory});
}
