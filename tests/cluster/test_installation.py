"""The package, the runbook's installation steps, and errors that a new host can cause."""

import json
import os
import platform
import re
import subprocess
import sys
from pathlib import Path

import pytest

from local_cluster import BINARY, REPOSITORY, TIMEOUT_SECONDS, run_tallytree


def run_in_namespaces(script, directory, **variables):
    """Runs a bash script in new network, mount and PID namespaces, which end with it."""
    environment = os.environ | variables | {"BINARY": BINARY}
    result = subprocess.run(
        ["unshare", "--map-root-user", "--net", "--mount", "--pid", "--kill-child", "--mount-proc",
         "bash", "-ec", f'ip link set lo up\ntallytree() {{ "$BINARY" "$@"; }}\n{script}'],
        cwd=directory, env=environment, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    assert result.returncode == 0, result.stdout + result.stderr
    return result


def install_docs(prefix):
    """Installs the package under `prefix` and returns the directory of its docs."""
    subprocess.run(["cmake", "--install", Path(BINARY).parent, "--prefix", prefix], check=True)
    return prefix / "share/doc/tallytree"


def list_anchors(document):
    headings = re.findall(r"^#+ (.*)", document.read_text(), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def test_packaged_docs_have_no_dead_link(tmp_path):
    links = [(document.parent / (path or document.name), anchor)
             for document in install_docs(tmp_path).rglob("*.md")
             for path, anchor in re.findall(r"\]\(([\w./-]*)#?([\w-]*)\)", document.read_text())]
    assert any(anchor for _, anchor in links)
    assert [(target, anchor) for target, anchor in links
            if not target.exists() or (anchor and anchor not in list_anchors(target))] == []


def test_package_has_the_examples_and_scenarios_that_its_docs_name(tmp_path):
    directory = install_docs(tmp_path)
    paths = {path for document in directory.rglob("*.md") for path in re.findall(
        r"\b(?:examples|bench/scenarios|deploy)/[\w-]+\.\w+", document.read_text())}
    assert {"examples/checkout.py", "bench/scenarios/low-rate.toml"} <= paths
    assert [path for path in paths if not (directory / path).is_file()] == []
    assert os.access(directory / "examples/checkout.py", os.X_OK)
    assert not list(directory.rglob("node_modules"))


def test_package_has_the_notices_of_its_static_libraries(tmp_path):
    directory = install_docs(tmp_path) / "notices"
    packages = ["libboost-json1.81-dev", "libcli11-dev", "libsodium-dev", "libssl-dev"]
    for package in packages + ["libipsec-mb-dev"] * (platform.machine() == "x86_64"):
        assert "Copyright" in (directory / package).read_text()


@pytest.mark.parametrize("arguments, cause", [
    ("stauts", "tallytree: unknown subcommand 'stauts'; expected one of demo, up, plan"),
    ("sale shwo tour", "tallytree sale: unknown subcommand 'shwo'; expected one of create"),
    ("secrets", "tallytree secrets: missing subcommand; expected one of"),
    ("status --jsno", "--jsno"),
])
def test_usage_error_names_the_argument(arguments, cause):
    result = run_tallytree(*arguments.split(), check=False)
    assert result.returncode == 2
    assert cause in result.stderr


@pytest.mark.parametrize("model, exit_code, cause", [
    ("qemu64", 1, "this CPU lacks SSSE3, and the program needs x86-64-v2"),
    ("Penryn", 1, "this CPU lacks SSE4.2"), ("Nehalem", 0, "")])
def test_cpu_below_the_instruction_set_is_named(model, exit_code, cause):
    if platform.machine() != "x86_64":
        pytest.skip("only x86-64 builds select an instruction set")
    result = subprocess.run(["qemu-x86_64", "-cpu", model, BINARY, "--version"],
                            capture_output=True, text=True)
    assert result.returncode == exit_code
    assert cause in result.stderr


def test_node_runs_on_a_cpu_whose_avx_registers_are_disabled(cluster):
    if platform.machine() != "x86_64":
        pytest.skip("only x86-64 builds select an instruction set")
    cluster.command_prefix = ["qemu-x86_64", "-cpu", "Haswell,-xsave"]
    for node_id in ("gateway-0", "root-0"):
        cluster.restart_node(node_id)
    assert cluster.claim_seats(cluster.create_sale(1), ["key"]) == {"key": 1}


@pytest.mark.usefixtures("require_namespaces")
def test_host_name_that_resolves_to_loopback_is_named(tmp_path):
    (tmp_path / "hosts").write_text("127.0.1.1 one\n192.0.2.2 two\n192.0.2.3 three\n")
    result = run_in_namespaces("""
        mount --bind hosts /etc/hosts
        tallytree plan --gateways 3 --hosts one,two,three --out plan
        ! timeout 20 "$BINARY" node --config plan/cluster.toml --id root-0 --data-dir data
    """, tmp_path)
    assert "one resolves to the loopback address 127.0.1.1" in result.stderr
    assert "/etc/hosts" in result.stderr


@pytest.mark.usefixtures("require_namespaces")
def test_slow_name_server_affects_only_the_status_of_its_names(tmp_path):
    (tmp_path / "hosts").write_text("192.0.2.1 known\n")
    (tmp_path / "resolv.conf").write_text("nameserver 127.0.0.1\noptions timeout:30\n")
    (tmp_path / "silent_server.py").write_text(
        "import signal, socket\nserver = socket.socket(type=socket.SOCK_DGRAM)\n"
        "server.bind(('127.0.0.1', 53))\nprint('listening', flush=True)\nsignal.pause()\n")
    result = run_in_namespaces("""
        ip address add 192.0.2.1 dev lo
        for name in hosts resolv.conf; do mount --bind $name /etc/$name; done
        "$PYTHON" silent_server.py > server.log &
        tallytree plan --gateways 1 --hosts a.test,b.test,c.test --gateway-hosts known --out plan
        tallytree node --config plan/cluster.toml --id gateway-0 2> node.log &
        until grep -q listening server.log && grep -q serves node.log; do sleep 0.05; done
        ! tallytree status --config plan/cluster.toml --json
    """, tmp_path, PYTHON=sys.executable)
    *others, gateway = json.loads(result.stdout.splitlines()[-1])["nodes"]
    assert gateway["reachable"]
    assert len(others) == 6
    for node in others:
        assert node["error"].endswith(f"cannot resolve host '{node['host']}': Timed out")


@pytest.mark.usefixtures("require_namespaces")
def test_runbook_installs_and_replaces_ipv6_hosts(tmp_path):
    runbook = (REPOSITORY / "docs/operations.md").read_text()
    copy_command = re.search(r"rsync -a .*/etc/tallytree/", runbook)[0].replace(
        "--chown=tallytree:", "").replace("/etc/tallytree/", '"$PWD/../../etc-$HOST/"')
    result = run_in_namespaces(f"""
        for index in 1 2 3 4; do ip address add 2001:db8::$index dev lo nodad; done
        export TALLYTREE_CONFIG=plan/cluster.toml
        start_host() {{
          (HOST=$1; cd plan/hosts; {copy_command})
          "$BINARY" up --config etc-$1/cluster.toml --host $1 --dir data-$1 > $1.log &
        }}
        claim_seat() {{
          curl -sS --fail --retry 20 --cacert plan/secrets/ca.crt -H "Idempotency-Key: $2" \\
            -X POST -H "Authorization: Bearer $(cat plan/secrets/client.token)" \\
            "https://[$1]:7400/v1/sales/tour/claims"
        }}
        tallytree plan --gateways 3 --hosts 2001:db8::1@a,2001:db8::2@b,2001:db8::3@c --out plan
        for index in 1 2 3; do start_host 2001:db8::$index; done
        tallytree init
        tallytree sale create tour --capacity 5
        claim_seat 2001:db8::3 first

        kill $!; wait $!
        for key in etc-2001:db8::3/secrets/*-*.key; do
          tallytree plan --out plan --move "$(basename $key .key)=2001:db8::4@c"
        done
        for HOST in 2001:db8::1 2001:db8::2; do
          (cd plan/hosts; {copy_command})
          kill -HUP $(cat data-$HOST/supervisor.pid)
        done
        start_host 2001:db8::4
        until tallytree status > status.log; do sleep 0.1; done
        claim_seat 2001:db8::4 second
    """, tmp_path)
    assert re.findall(r'"seat":(\d+)', result.stdout) == ["1", "2"]
    assert "init" not in (tmp_path / "2001:db8::4.log").read_text()
