"""Installs the client libraries outside the source tree, and calls them through driver programs.

A driver reads lines of JSON: first its settings, and then commands, which it runs concurrently.
It writes [id, message] for each result or event of a command, and with id 0 for each abandoned
claim.
"""

import itertools
import json
import queue
import re
import shutil
import subprocess
import threading
from collections import defaultdict
from contextlib import contextmanager
from datetime import datetime

from local_cluster import REPOSITORY, TIMEOUT_SECONDS

CLIENTS = REPOSITORY / "clients"
ABANDONED_CLAIMS_ID = 0
GO_ZERO_TIME = "0001-01-01T00:00:00Z"


def run_script(script, directory):
    subprocess.run(["bash", "-ec", script], cwd=directory, check=True, timeout=600)


def install_go_driver(directory):
    """Follows docs/clients.md, and returns the driver's command."""
    shutil.copy(CLIENTS / "go/internal/driver/main.go", directory)
    run_script(f"go mod init shop; go mod edit -replace 'tallytree={CLIENTS}/go'; go mod tidy\n"
               "CGO_ENABLED=0 go build -buildvcs=false", directory)
    return [directory / "shop"]


def install_typescript_driver(directory):
    """Follows docs/clients.md, and returns the driver's command. Needs tools/build_clients."""
    source = directory / "source"
    # With the copy of node_modules, `npm install` needs no registry.
    shutil.copytree(CLIENTS / "typescript", source, symlinks=True,
                    ignore=lambda parent, _: ["dist"] * (parent == str(CLIENTS / "typescript")))
    run_script("export NODE_ENV=production; npm install --no-audit --no-fund --ignore-scripts\n"
               "npm pack --pack-destination ..; cp dist/test/driver.js ../driver.cjs", source)
    shutil.rmtree(source)
    run_script("npm init --yes && npm install --no-audit --no-fund ./tallytree-*.tgz", directory)
    # Node.js before 20.19 cannot require() an ES module. The examples cover `import`.
    option = "--no-experimental-require-module"
    has_option = option in subprocess.check_output(["node", "--help"], text=True)
    return ["node", *[option] * has_option, directory / "driver.cjs"]


def normalize_fields(message):
    """Uses the HTTP API's names, parses times, and drops zero values, which Go cannot omit."""
    return {re.sub(r"[A-Z]", r"_\g<0>", name).lower():
            datetime.fromisoformat(value) if name.endswith(("_at", "At", "time")) else value
            for name, value in message.items() if value and value != GO_ZERO_TIME}


def format_time(time):
    return time.isoformat().replace("+00:00", "Z")


class Driver:
    def __init__(self, process):
        self.process = process
        self.ids = itertools.count(ABANDONED_CLAIMS_ID + 1)
        self.messages = defaultdict(queue.SimpleQueue)
        self.messages_lock = threading.Lock()
        threading.Thread(target=self.read_messages, daemon=True).start()

    def get_queue(self, command_id):
        with self.messages_lock:
            return self.messages[command_id]

    def read_messages(self):
        for command_id, message in map(json.loads, self.process.stdout):
            self.get_queue(command_id).put(normalize_fields(message))

    def write_line(self, document):
        print(json.dumps(document, default=format_time), file=self.process.stdin, flush=True)

    def start_call(self, operation, sale, key="", **arguments):
        """Returns the command's id."""
        command_id = next(self.ids)
        self.write_line({"id": command_id, "operation": operation, "sale": sale, "key": key,
                         "quantity": 1, "timeout_ms": 2000 * TIMEOUT_SECONDS, **arguments})
        return command_id

    def receive_message(self, command_id):
        return self.get_queue(command_id).get(timeout=TIMEOUT_SECONDS)

    def run_call(self, *arguments, **options):
        return self.receive_message(self.start_call(*arguments, **options))


@contextmanager
def start_driver(command, **settings):
    """Fails unless the driver exits by itself once its client is closed."""
    process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    try:
        driver = Driver(process)
        driver.write_line(settings)
        yield driver
        process.stdin.close()
        assert process.wait(TIMEOUT_SECONDS) == 0
    finally:
        process.kill()
        process.wait()
