"""The files that `plan` and `secrets` write. No node runs."""

import hashlib
import json
import stat
import subprocess
import tomllib

import pytest

from local_cluster import REPOSITORY, run_tallytree

HOSTS = "one.example@a,two.example@b,192.0.2.3@c"


@pytest.fixture
def directory(tmp_path):
    run_tallytree("plan", "--gateways", 5, "--peak-rate", 1_000_000, "--hosts", HOSTS,
                  "--combiners", 2, "--out", tmp_path)
    return tmp_path


def read_nodes(directory):
    config = tomllib.loads((directory / "cluster.toml").read_text())
    return {node["id"]: node for node in config["node"]}


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def check_host_directories(directory):
    hashes = {f"{path.name}-hash": hashlib.sha256(path.read_bytes().strip()).hexdigest() + "\n"
              for path in (directory / "secrets").glob("*.token")}
    for host_directory in (directory / "hosts").iterdir():
        names = {f"{node_id}.{suffix}" for node_id, node in read_nodes(directory).items()
                 for suffix in ("crt", "key") if node["host"] == host_directory.name}
        assert read_nodes(host_directory) == read_nodes(directory)
        copies = {name: (directory / "secrets" / name).read_text() for name in names | {"ca.crt"}}
        assert {path.name: path.read_text()
                for path in (host_directory / "secrets").iterdir()} == copies | hashes


def test_full_size_plan_prints_its_shape_and_rates_below_the_limit(tmp_path):
    output = run_tallytree("plan", "--gateways", 800, "--peak-rate", "3e6",
                           "--out", tmp_path).stdout
    assert "Gateways: 800, combiners: 16, shards: 4, nodes: 831" in output
    rates = {row[0]: int(row[2]) for row in map(str.split, output.splitlines()[-4:])}
    assert set(rates) == {"gateway", "combiner", "shard", "root"}
    assert all(0 < rate < 20_000 for rate in rates.values())
    assert max(port for node in read_nodes(tmp_path).values()
               for key, port in node.items() if key.endswith("_port")) < 16384


def test_machine_size_selects_the_shape_and_an_extension(tmp_path):
    machines = ["--cores", 8, "--memory-gib", 32, "--out", tmp_path]
    output = run_tallytree("plan", "--hosts", HOSTS, "--peak-rate", "1e6", *machines).stdout
    assert "Gateways: 6, combiners: 0, shards: 1" in output
    assert "With 8 cores each" in output and "With 32 GiB each" in output
    output = run_tallytree("plan", "--extend", "--peak-rate", "3.5e6", *machines).stdout
    assert "Gateways: 6, combiners: 0, shards: 4" in output


def test_secrets_are_private_and_each_host_gets_only_its_own_keys(directory):
    secrets = list(directory.rglob("secrets/*"))
    assert {stat.S_IMODE(path.stat().st_mode) for path in secrets} == {0o600}
    assert len(list((directory / "hosts").iterdir())) == 3
    check_host_directories(directory)


def test_certificates_verify_for_their_node_and_host(directory):
    for node_id, node in read_nodes(directory).items():
        certificate = directory / "secrets" / f"{node_id}.crt"
        name_option = "-verify_ip" if node["host"][0].isdigit() else "-verify_hostname"
        for purpose in ("sslserver", "sslclient"):
            subprocess.run(["openssl", "verify", "-x509_strict", "-purpose", purpose, name_option,
                            node["host"], "-CAfile", directory / "secrets/ca.crt", certificate],
                           check=True)
        subject = subprocess.check_output(
            ["openssl", "x509", "-noout", "-subject", "-nameopt", "compat", "-in", certificate])
        assert subject.decode() == f"subject=/CN={node_id}\n"


def test_extension_keeps_existing_nodes_secrets_and_operator_settings(directory):
    config_path = directory / "cluster.toml"
    settings = {"client_certificate_file": "/etc/ssl/a.crt", "client_key_file": "keys/a.key",
                "client_tls_name": "tickets.example"}
    lines = "".join(f'{key} = "{value}"\n' for key, value in settings.items())
    config_path.write_text(lines + config_path.read_text())
    nodes, secrets = read_nodes(directory), read_files(directory / "secrets")

    run_tallytree("plan", "--out", directory, "--extend", "--gateways", 7, "--shards", 3)
    assert nodes.items() < read_nodes(directory).items()
    assert secrets.items() < read_files(directory / "secrets").items()
    assert settings.items() < tomllib.loads(config_path.read_text()).items()
    check_host_directories(directory)


def test_move_and_revocation_update_the_host_directories(directory):
    run_tallytree("plan", "--out", directory, "--move", "shard-1-2=four.example@c")
    run_tallytree("secrets", "revoke-token", "client", "--config", directory / "cluster.toml")
    assert read_nodes(directory)["shard-1-2"]["host"] == "four.example"
    assert not list(directory.rglob("client.token*"))
    check_host_directories(directory)


def test_move_keeps_ports_and_reports_a_conflict(directory):
    nodes = read_nodes(directory)
    result = run_tallytree("plan", "--out", directory, "--move", "root-2=four.example@c")
    assert read_nodes(directory)["root-2"] == nodes["root-2"] | {"host": "four.example"}
    assert "new ports" not in result.stderr
    result = run_tallytree("plan", "--out", directory, "--move", "gateway-0=one.example")
    port = read_nodes(directory)["gateway-0"]["http_port"]
    assert f"gateway-0 has new ports on one.example: http_port {port}," in result.stderr


def test_prometheus_targets_follow_the_plan(directory):
    run_tallytree("plan", "--out", directory, "--move", "root-2=2001:db8::1")
    path = directory / "prometheus-targets.json"
    expected = {node_id: "https://{host}:{http_port}".format(**node).replace(
        "2001:db8::1", "[2001:db8::1]") for node_id, node in read_nodes(directory).items()}
    assert {group["labels"]["instance"]: f'{group["labels"]["__scheme__"]}://{group["targets"][0]}'
            for group in json.loads(path.read_text())} == expected

    # The documented configuration, with this plan's files.
    document = (REPOSITORY / "docs/monitoring.md").read_text()
    (directory / "prometheus.yml").write_text(
        document.split("```yaml\n")[1].split("```")[0].replace("/etc/prometheus/tallytree/", ""))
    for source in (REPOSITORY / "deploy/alerts.yml", directory / "secrets/ca.crt",
                   directory / "secrets/monitor.token"):
        (directory / source.name).symlink_to(source)
    output = subprocess.check_output(["promtool", "check", "config", directory / "prometheus.yml"],
                                     stderr=subprocess.STDOUT, text=True)
    assert "WARNING" not in output


def test_invalid_token_file_does_not_prevent_a_revocation(directory):
    (directory / "secrets/broken.admin.token").write_text("short")
    result = run_tallytree("secrets", "revoke-token", "client",
                           "--config", directory / "cluster.toml")
    assert "broken.admin.token: expected one token" in result.stderr
    (directory / "secrets/broken.admin.token").unlink()
    check_host_directories(directory)


@pytest.mark.parametrize("arguments, cause", [
    ("plan --gateways 5", "cluster.toml already exists"),
    ("plan --extend --gateways 4", "--extend only adds nodes"),
    ("plan --extend --combiners 4,2", "--combiners has 2 levels, but the plan has 1"),
    ("plan --extend --gateways 6 --hosts 127.0.0.1", "only one is a loopback address"),
    ("plan --move shard-9-0=four.example", "no [[node]] with id 'shard-9-0'"),
    ("plan --move four.example", "--move must be ID=HOST"),
    ("plan --move root-0=../escape", "invalid host '../escape'"),
    ("secrets add-token admin", "already exists"),
    ("secrets add-token ../escape.admin", "invalid token name"),
    ("secrets revoke-token admin", "admin.token cannot be removed"),
    ("secrets rotate-token missing.client", "does not exist"),
])
def test_refused_change_modifies_no_file(directory, arguments, cause):
    files = read_files(directory)
    location = (["--out", directory] if arguments.startswith("plan")
                else ["--config", directory / "cluster.toml"])
    result = run_tallytree(*arguments.split(), *location, check=False)
    assert (result.returncode, read_files(directory)) == (1, files)
    assert cause in result.stderr


def test_old_ca_stays_trusted_while_a_certificate_needs_it(directory):
    config = ["--config", directory / "cluster.toml"]
    run_tallytree("secrets", "add-ca", *config)
    assert "signed by an old CA" in run_tallytree("secrets", "remove-old-ca", *config,
                                                  check=False).stderr
    assert (directory / "secrets/ca.crt").read_text().count("BEGIN CERTIFICATE") == 2


@pytest.mark.parametrize("arguments, cause", [
    ("", "--gateways is required"),
    ("--gateways 0", "expected a value from 1 to 4000, got 0"),
    ("--gateways -1", "--gateways"),
    ("--gateways 2 --peak-rate 3M", "--peak-rate"),
    ("--gateways 2 --peak-rate nan", "--peak-rate"),
    ("--cores 8", "--cores requires --peak-rate"),
    ("--cores 2 --peak-rate 3e6 --hosts a,b,c", "hosts with 2 cores cannot serve 3000000"),
    ("--cores 8 --peak-rate 3e6 --hosts a,b,c --gateways 800", "with these 861 nodes"),
    ("--cores 8 --peak-rate 3e6 --hosts a,b,c --many-sales", "8 cores cannot serve 3000000"),
    ("--cores 16 --peak-rate 4e4 --hosts a,b,c --connection-percent 100", "cannot serve 40000"),
    ("--cores 64 --peak-rate 3e6 --hosts a,b,c --shards 1", "each has one thread"),
    ("--memory-gib 4 --hosts a,b,c --gateways 800", "GiB before they store a key"),
    ("--gateways 2 --combiners 1", "--combiners must be from 2 to 1000, got 1"),
    ("--gateways 2 --routing ring", "--routing must be tree or pyramid"),
    ("--gateways 2 --hosts a,b,a", "duplicate host 'a'"),
    ("--gateways 2 --hosts 10.0.0.256", "invalid host"),
    ("--gateways 2 --base-port 65530", "leaves too few ports"),
])
def test_invalid_option_writes_nothing(tmp_path, arguments, cause):
    result = run_tallytree("plan", "--out", tmp_path, *arguments.split(), check=False)
    assert result.returncode in (1, 2)
    assert cause in result.stderr
    assert not list(tmp_path.iterdir())


def test_plan_sizes_for_one_connection_per_fan(tmp_path):
    arguments = ["plan", "--peak-rate", "4e4", "--hosts", "a,b,c", "--connection-percent", 100]
    arguments += ["--cores", 24, "--out"]
    assert "Gateways: 9," in run_tallytree(*arguments, tmp_path / "tls").stdout
    output = run_tallytree(*arguments, tmp_path / "plaintext", "--plaintext-clients").stdout
    assert "Gateways: 6," in output


def test_plan_states_and_meets_the_cost_of_many_sales(tmp_path):
    arguments = ["plan", "--peak-rate", "3e6", "--hosts", "a,b,c", "--out"]
    output = run_tallytree(*arguments, tmp_path / "small", "--cores", 8).stdout
    assert "Gateways: 3," in output and "over 1,000 sales, only about 800000;" in output
    output = run_tallytree(*arguments, tmp_path / "small", "--cores", 16, "--extend").stdout
    assert "Gateways: 12," in output
    arguments[1:1] = ["--cores", 16]
    output = run_tallytree(*arguments, tmp_path / "large").stdout
    assert "Gateways: 12," in output and "over 1,000 sales, about 3200000." in output
    assert "Gateways: 12," in run_tallytree(*arguments, tmp_path / "many", "--many-sales").stdout
