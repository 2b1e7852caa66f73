# A run has one thread, so TSan has nothing to check.
if(TALLYTREE_SANITIZERS STREQUAL "thread")
  return()
endif()

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
add_library(simulation OBJECT ${sources})
target_include_directories(simulation PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(simulation PUBLIC tallytree_combiner tallytree_gateway tallytree_root
                      tallytree_shard fmt::fmt spdlog::spdlog Threads::Threads)
add_executable(cluster_simulation main.cpp)
target_link_libraries(cluster_simulation PRIVATE simulation)
# It replaces system calls that the sanitizers intercept.
if(NOT TALLYTREE_SANITIZERS)
  add_subdirectory(overload)
endif()

# The rare paths that the fixed seeds must execute.
set(required_events
    batch.duplicate batch.sold_out_in_part batch.failed_in_part batch.client_left batch.large
    batch.many_sales
    batch.expired control.without_counts fault.wrong_leader_clock fault.diverged_root
    claim.closed claim.data_loss claim.key_reused claim.not_open claim.sold_out claim.unavailable
    claim.voided clone.original_fenced delete.ok disk.snapshot_installed disk.unsynced_writes_lost drain.completed
    fault.divergence fault.lost_answer fault.recent_rollback fault.repeated_return fault.replaced_leader fault.root_rollback fault.shard_rollback fault.starvation mode.peak
    size.full_entry filter.closed filter.sold_out read.with_gaps read.with_unconfirmed
    close.offered close.waiting edit.added edit.hold_seconds edit.waitlist_capacity entry.partial void.confirmed
    claim.waitlisted claim.released claim.expired hold.confirmed hold.extended hold.hold_mismatch entry.offered
    entry.confirmed entry.expired entry.released entry.voided
    stale.ok stale.unavailable
    change.granted change.waitlisted change.offered change.confirmed change.released change.expired
    change.voided change.deleted changes.cursor_expired changes.equal_ledger
    outage.pause outage.gateways outage.shard outage.root outage.other_shard outage.flapping
    outage.combiners outage.followers outage.flapping_gateways)
if(NOT TALLYTREE_SANITIZERS)
  add_test(NAME simulation.seeds
           COMMAND cluster_simulation --count 5000 --jobs 4 --require ${required_events})
  # Only 0.1% of the seeds above offer an overload, and without a CPU cost it rarely causes a refusal.
  add_test(NAME simulation.overload
           COMMAND cluster_simulation --mode overload --count 48 --jobs 4 --require claim.overloaded)
  # Only 7% of the seeds above lose data, and about 1 in 700 of those makes a shard's keys diverge.
  add_test(NAME simulation.loss COMMAND cluster_simulation --mode loss --count 4000 --jobs 4)
  set_tests_properties(simulation.loss simulation.overload PROPERTIES PROCESSORS 4)
  add_test(NAME simulation.many_sales
           COMMAND cluster_simulation --mode many_sales --count 100 --jobs 4 --require
                   many_sales.successor fault.deletion_partition claim.waitlisted claim.expired
                   claim.data_loss mode.mixed mode.single mode.cut mode.none)
  set_tests_properties(simulation.many_sales PROPERTIES PROCESSORS 4)
  add_test(NAME simulation.tour
           COMMAND cluster_simulation --mode tour --count 1000 --jobs 4 --require
                   claim.customer_limit claim.no_holds claim.data_loss declined.seats
                   declined.position edit_tour.ok tour.exact_probe tour.bounded_probe entry.partial
                   list.granted list.sold_out list.not_open list.unknown_sale list.released
                   list.voided list.customer_limit list.unavailable
                   filter.sold_out disk.snapshot_installed mode.mixed mode.single mode.cut mode.none)
  set_tests_properties(simulation.tour PROPERTIES PROCESSORS 4)
  add_test(NAME simulation.resizing COMMAND cluster_simulation --mode resizing --count 200 --jobs 2)
  set_tests_properties(simulation.resizing PROPERTIES PROCESSORS 2)
  foreach(replica_count 3 5)
    add_test(NAME simulation.majority_loss_${replica_count}
             COMMAND cluster_simulation --mode majority_loss --replicas ${replica_count} --count 100
                     --require majority_loss.root majority_loss.shard majority_loss.all
                     majority_loss.minority)
  endforeach()
  add_test(NAME simulation.excess COMMAND cluster_simulation --mode excess --count 12 --jobs 4)
  add_test(NAME simulation.recovery
           COMMAND cluster_simulation --mode recovery --count 24 --jobs 4 --require
                   trigger.root_pause trigger.shard_pause trigger.leader_pause
                   trigger.combiner_pause trigger.starvation)
  add_test(NAME simulation.crossed COMMAND cluster_simulation --mode crossed --count 8 --jobs 4)
  add_test(NAME simulation.slow_leader
           COMMAND cluster_simulation --mode slow_leader --count 8 --jobs 4)
  set_tests_properties(simulation.excess simulation.recovery simulation.crossed
                       simulation.slow_leader PROPERTIES PROCESSORS 4)
  add_test(NAME simulation.slow_disks
           COMMAND cluster_simulation --mode slow_disks --count 24 --jobs 4 --require
                   trigger.slow_leader_disk trigger.slow_shard_disks)
  set_tests_properties(simulation.slow_disks PROPERTIES PROCESSORS 4)
  add_test(NAME simulation.lost_gateway
           COMMAND cluster_simulation --mode lost_gateway --count 16 --jobs 4 --require
                   read.exact_despite_unconfirmed)
  set_tests_properties(simulation.lost_gateway PROPERTIES PROCESSORS 4)
  add_test(NAME simulation.low_bandwidth
           COMMAND cluster_simulation --mode low_bandwidth --count 12 --jobs 4 --require
                   bandwidth.disk bandwidth.replication)
  set_tests_properties(simulation.low_bandwidth PROPERTIES PROCESSORS 4)
  add_test(NAME simulation.latency_step
           COMMAND cluster_simulation --mode latency_step --count 8 --jobs 4)
  add_test(NAME simulation.zones COMMAND cluster_simulation --mode zones --count 12 --jobs 4)
  set_tests_properties(simulation.latency_step simulation.zones PROPERTIES PROCESSORS 4)
  add_test(NAME simulation.shared_cores COMMAND cluster_simulation --mode shared_cores --count 8)
  add_test(NAME simulation.no_path COMMAND cluster_simulation --mode no_path --count 16)
  add_test(NAME simulation.expiry
           COMMAND cluster_simulation --mode expiry --count 150 --jobs 4 --require expiry.disk_stall
                   expiry.short_disk_stalls expiry.slow_disks expiry.unready_gateways
                   expiry.one_unready_gateway expiry.flapping_links expiry.delayed_event
                   expiry.throttling_gateway expiry.claim_flood expiry.confirmation_flood
                   expiry.unknown_key_flood)
  set_tests_properties(simulation.expiry PROPERTIES PROCESSORS 4)
  add_test(NAME simulation.machines
           COMMAND cluster_simulation --mode machines --count 24 --require trigger.machine_cut
                   trigger.machine_power_loss trigger.gateway_restart trigger.scheduling_stalls)
  add_test(NAME simulation.host_cuts
           COMMAND cluster_simulation --mode host_cuts --count 24 --jobs 4 --require
                   host_cuts.combiners host_cuts.direct host_cuts.3_hosts host_cuts.4_hosts
                   host_cuts.5_hosts)
  set_tests_properties(simulation.host_cuts PROPERTIES PROCESSORS 4)
  add_test(NAME simulation.five_host_cuts
           COMMAND cluster_simulation --mode host_cuts --replicas 5 --count 4 --require
                   host_cuts.combiners host_cuts.direct)
  foreach(mode cyclic_cuts slow_host)
    add_test(NAME simulation.${mode} COMMAND cluster_simulation --mode ${mode} --count 12)
  endforeach()
  foreach(replica_count 3 5)
    add_test(NAME simulation.hidden_path_${replica_count}
             COMMAND cluster_simulation --mode hidden_path --replicas ${replica_count} --count 12)
  endforeach()
  add_test(NAME simulation.regions
           COMMAND cluster_simulation --mode regions --count 6 --require trigger.region_loss
                   trigger.slow_region)
  add_test(NAME simulation.balancing
           COMMAND cluster_simulation --mode balancing --count 16 --require trigger.leader_restart
                   trigger.contended_leader)
  # In 0.1.0, this seed's leader kept its role despite slow syncs, and claims were refused.
  add_test(NAME simulation.peak_seed_204 COMMAND cluster_simulation --mode peak --seed 204)
  # All three disks are slow, and by chance the followers complete a few syncs quickly.
  foreach(seed 823 9945)
    add_test(NAME simulation.slow_disks_seed_${seed}
             COMMAND cluster_simulation --mode slow_disks --seed ${seed})
  endforeach()
  # Every gateway absorbs a burst, three distant links below the shard.
  add_test(NAME simulation.zones_seed_403 COMMAND cluster_simulation --mode zones --seed 403)
  # The commits of a drain alone show 1.5 times the log's bandwidth.
  add_test(NAME simulation.zones_seed_2406 COMMAND cluster_simulation --mode zones --seed 2406)
  # The log's queue delays the round trips to the followers, and is too short to make a commit late.
  foreach(seed 17 42)
    add_test(NAME simulation.low_bandwidth_seed_${seed}
             COMMAND cluster_simulation --mode low_bandwidth --seed ${seed})
  endforeach()
  # In 0.5.0, or with a fixed window of frames, each of these seeds missed
  # a target for the goodput or the latency.
  foreach(seed 307 441 463)
    add_test(NAME simulation.five_zones_seed_${seed}
             COMMAND cluster_simulation --mode zones --replicas 5 --seed ${seed})
  endforeach()
  add_test(NAME simulation.latency_step_seed_87
           COMMAND cluster_simulation --mode latency_step --seed 87)
  add_test(NAME simulation.five_slow_leader_seed_202039
           COMMAND cluster_simulation --mode slow_leader --replicas 5 --seed 202039)
  # Expected failures; see the known issues in README.md. Each test requires its missed target.
  add_test(NAME simulation.known_zones_latency
           COMMAND cluster_simulation --mode zones --replicas 5 --seed 550)
  set_tests_properties(simulation.known_zones_latency PROPERTIES PASS_REGULAR_EXPRESSION
                       " granted p99 per attempt was [789][0-9][0-9] ms\n")
  add_test(NAME simulation.known_recovery_goodput
           COMMAND cluster_simulation --mode recovery --seed 55)
  set_tests_properties(simulation.known_recovery_goodput PROPERTIES PASS_REGULAR_EXPRESSION
                       " goodput was 8[5-9]% of the capacity ")
  # The first slow sync starts late in a period of SyncComparison, and ends in the next.
  add_test(NAME simulation.slow_leader_seed_1502
           COMMAND cluster_simulation --mode slow_leader --seed 1502)
  add_test(NAME simulation.five_loss
           COMMAND cluster_simulation --mode loss --replicas 5 --count 500 --jobs 4)
  foreach(mode recovery slow_disks slow_leader machines cyclic_cuts)
    add_test(NAME simulation.five_${mode}
             COMMAND cluster_simulation --mode ${mode} --replicas 5 --count 4)
  endforeach()
  add_test(NAME simulation.determinism COMMAND cluster_simulation --count 200 --check-determinism)
else()
  add_test(NAME simulation.seeds COMMAND cluster_simulation --count 400 --jobs 4)
endif()
set_tests_properties(simulation.seeds PROPERTIES PROCESSORS 4)
