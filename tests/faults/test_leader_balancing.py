"""A leader returns to its preferred replica when the replicas run on separate machines."""

from blackbox.workload import Traffic
from harness.cluster import wait_until
from harness.namespace import enter_mount_namespace, run_command

BOOT_ID_PATH = "/proc/sys/kernel/random/boot_id"
# Low enough for the leader to count as idle.
LIGHT_TRAFFIC = Traffic(claim_rate=20)


def test_leader_returns_after_a_rolling_restart(experiment, tmp_path):
    cluster = experiment.cluster
    preferred = cluster.find_replica("shard", "leader")
    boot_id_file = tmp_path / "boot_id"
    boot_id_file.touch()
    enter_mount_namespace()
    run_command("mount", "--bind", boot_id_file, BOOT_ID_PATH)
    cluster.exit_stack.callback(run_command, "umount", BOOT_ID_PATH)
    for node in sorted(cluster.get_group(preferred), key=lambda node: node == preferred):
        boot_id_file.write_text(node.id)
        cluster.kill_nodes([node])
        if node == preferred:
            interim_leader = cluster.find_replica("shard", "leader")
        cluster.start_node(node)
        cluster.wait_until_ready([node])
    experiment.create_sale("steady", traffic=LIGHT_TRAFFIC)

    wait_until(lambda: cluster.find_replica("shard", "leader") == preferred,
               f"{preferred.id} leads again")

    experiment.wait_for_progress("steady")
    experiment.verify_history()
    assert "the preferred replica is available" in cluster.get_log_path(interim_leader).read_text()
