"""The commands, accounts and mounts of the systemd units, without systemd."""

import os
import re
import subprocess
from pathlib import Path

import pytest

from local_cluster import BINARY, REPOSITORY, TIMEOUT_SECONDS

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="several accounts need root")


def list_settings(unit: str, name: str) -> list[str]:
    """Returns the values of a setting, with the first shell argument as the instance."""
    text = (REPOSITORY / f"deploy/systemd/{unit}").read_text().replace("%i", "$1")
    return re.findall(rf"(?m)^{name}=(.*)", text)


def format_unit_functions() -> str:
    """Returns the shell functions run_as_node, start_node and reload_node, which take a node id."""
    unit = "tallytree-node@.service"
    user, = list_settings(unit, "User")
    writable_path, = list_settings(unit, "ReadWritePaths")
    assert "tallytree-account@$1.service" in set(list_settings(unit, "Wants")) & set(
        list_settings(unit, "After"))
    reload_commands = [command[1:] if command.startswith("+") else f"run_as_node $1 {command}"
                       for command in list_settings(unit, "ExecReload")]
    return f"""
        # The mounts are those of ProtectSystem=strict.
        run_as_node() {{
          unshare --mount sh -ec 'mount --rbind {writable_path} {writable_path}
            for path in /etc /var/lib; do mount -o remount,bind,ro $path; done
            exec "$@"' sh setpriv --reuid {user} --regid "$(id -g {user})" --init-groups \\
              --bounding-set=-all --no-new-privs "${{@:2}}"
        }}
        start_node() {{
          {list_settings("tallytree-account@.service", "ExecStart")[0]}
          run_as_node $1 {list_settings(unit, "ExecStart")[0]}
        }}
        reload_node() {{
          MAINPID=$(pgrep --full "^/usr/bin/tallytree node .*--id $1 ")
          {"; ".join(reload_commands)}
        }}"""


def run_on_host(script: str, directory: Path) -> str:
    """Runs a bash script on a private copy of this host, with the package and a plan installed.

    $NODES lists the node ids. Returns the standard output.
    """
    setup = f"""
        ip link set lo up
        ip address add 192.0.2.1 dev lo
        mkdir layers
        mount -t tmpfs tmpfs layers
        for path in /etc /usr; do
          mkdir -p layers/upper$path layers/work$path
          mount -t overlay overlay $path \\
            -o lowerdir=$path,upperdir=layers/upper$path,workdir=layers/work$path
        done
        for path in /var/lib /var/log /run; do mount -t tmpfs -o mode=755 tmpfs $path; done
        cmake --install "{Path(BINARY).parent}" --prefix /usr > install.log
        sh "{REPOSITORY}/deploy/debian/postinst" configure
        export TALLYTREE_CONFIG=plan/cluster.toml
        tallytree plan --gateways 2 --hosts 192.0.2.1 --client-port 7300 --out plan > plan.log
        distribute() {{ (HOST=192.0.2.1; cd plan/hosts; {find_copy_command()}); }}
        distribute
        NODES=$(basename --suffix .key /etc/tallytree/secrets/*-*.key)
        wait_until_healthy() {{ until tallytree status > status.log; do sleep 0.1; done; }}"""
    result = subprocess.run(
        ["unshare", "--net", "--mount", "--pid", "--kill-child", "--mount-proc", "bash", "-ec",
         "\n".join([setup, format_unit_functions(), script])],
        cwd=directory, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def find_copy_command() -> str:
    return re.findall(r"rsync -a .*/etc/tallytree/",
                      (REPOSITORY / "docs/operations.md").read_text())[0]


def test_units_are_valid(tmp_path: Path) -> None:
    assert run_on_host("systemd-analyze verify tallytree-node@root-0.service 2>&1", tmp_path) == ""


def test_replicas_recreate_their_directories_in_the_sandbox_of_the_unit(tmp_path: Path) -> None:
    run_on_host("""
        for id in $NODES; do start_node $id & done
        tallytree init
        tallytree sale create tour --capacity 5
        mkdir /var/lib/removed
        mv /var/lib/tallytree/{root,shard}-* /var/lib/removed
        until [ "$(ls /var/lib/tallytree/*/snapshot | wc -l)" = 6 ]; do sleep 0.1; done
        wait_until_healthy
        tallytree sale show tour
    """, tmp_path)


def test_upgraded_nodes_open_only_their_own_data_and_keys(tmp_path: Path) -> None:
    output = run_on_host("""
        # The unit of 0.5.0. shard-0-0 has a volume, which root has filled.
        install -d -o tallytree -g tallytree -m 700 /var/lib/tallytree
        for id in $NODES; do
          setpriv --reuid tallytree --regid tallytree --clear-groups tallytree node --id $id \\
            --config /etc/tallytree/cluster.toml --data-dir /var/lib/tallytree/$id &
        done
        { tallytree init; tallytree sale create tour --capacity 5; } > init.log
        kill -INT $(jobs -p); wait
        mv /var/lib/tallytree/shard-0-0 /var/lib/copy
        mkdir /var/lib/tallytree/shard-0-0
        mount -t tmpfs -o mode=755 tmpfs /var/lib/tallytree/shard-0-0
        cp -r /var/lib/copy/. /var/lib/tallytree/shard-0-0

        for id in $NODES; do start_node $id & done
        wait_until_healthy
        tallytree sale show tour > sale.log
        tallytree secrets rotate-certificates > rotation.log
        distribute
        for id in $NODES; do reload_node $id; done
        wait_until_healthy
        until [ "$(ss -Htln sport = 7300 | wc -l)" = 2 ]; do sleep 0.1; done

        for id in gateway-0 root-0 shard-0-0; do
          run_as_node $id sh -c '
            for path in /var/lib/tallytree/* /etc/tallytree/secrets/*.key; do
              if [ -r $path ] || [ -w $path ] || [ -x $path ]; then echo $0 ${path##*/}; fi
            done
            mv /var/lib/tallytree/root-1 /var/lib/tallytree/other && echo $0 moved root-1
            true' $id
        done
    """, tmp_path)
    assert output.splitlines() == [
        "gateway-0 gateway-0.key", "gateway-0 gateway-1.key", "root-0 root-0", "root-0 root-0.key",
        "shard-0-0 shard-0-0", "shard-0-0 shard-0-0.key"]
