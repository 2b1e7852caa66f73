// The classic combining tree: only counts leave a gateway, and the root allocates.
#include "cli/commands.h"
#include "count_only/count_frames.h"
#include "count_only/seat_audit.h"
#include "single_owner/owner_factory.h"

int main(int argc, char** argv) {
  using namespace tallytree;
  const experiments::OwnerOptions options{.filter = experiments::create_count_filter()};
  return run_program(
      argc, argv,
      {.node_factory = std::make_shared<experiments::OwnerFactory>(Role::kRoot, options),
       .check_run = experiments::audit_seats});
}
