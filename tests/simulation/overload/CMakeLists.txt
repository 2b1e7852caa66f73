file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(overload_simulation ${sources})
target_link_libraries(overload_simulation PRIVATE simulation tallytree_api)

# These check the targets too.
add_test(NAME overload.machine_loss
         COMMAND overload_simulation --case machine_loss --seed 2 --count 2 --jobs 2)
add_test(NAME overload.root_outage COMMAND overload_simulation --case root_outage --count 2 --jobs 2)
add_test(NAME overload.shard_cpu COMMAND overload_simulation --case shard_cpu --seed 4)
add_test(NAME overload.quiet_sale COMMAND overload_simulation --case quiet_sale)
add_test(NAME overload.short_timeouts COMMAND overload_simulation --case short_timeouts --seed 7)
set_tests_properties(overload.machine_loss overload.root_outage PROPERTIES PROCESSORS 2)

# The other cases miss targets, or take long; see docs/testing.md. These tests check only that every answer is
# right, and that the run causes the given events.
function(add_safety_test case seed)
  add_test(NAME overload.safety_of_${case}
           COMMAND overload_simulation --case ${case} --seed ${seed} --short --require ${ARGN})
endfunction()
add_safety_test(shard_link 3 client.failed_attempt)
add_safety_test(gateway_cpu 3 client.failed_attempt)
add_safety_test(handshakes 4 client.failed_attempt)
add_safety_test(shared_cores 7 client.failed_attempt)
add_safety_test(machine_return 3 disk.snapshot_installed)
add_safety_test(short_timeouts 1 client.failed_attempt)
add_test(NAME overload.determinism
         COMMAND overload_simulation --case few_connections --short --check-determinism)

# A saturated gateway meets every target, with timeouts of 250 ms.
add_test(NAME overload.gateway_cpu COMMAND overload_simulation --case gateway_cpu --seed 4)
add_test(NAME overload.handshakes COMMAND overload_simulation --case handshakes --seed 3)
