"""Changes keys and members during the load. Each change is made by the one host that has its files."""

from __future__ import annotations

import json
import re
import subprocess
import time
from argparse import Namespace
from collections.abc import Callable
from pathlib import Path
from threading import Event
from typing import Any, Protocol

from plan import JsonObject, Role, count_validators
from validator import Validator

CHANGE_INTERVAL_S = 8
# The changes in their order.
CHANGE_NAMES = (
    "rotate_transfer_key",
    "rotate_voter_key",
    "rotate_leader_key",
    "add_member",
    "rotate_admin_key",
    "remove_leader",
    "revoke_key",
)
# The second busiest member. Every host reads the balances with the key of the first.
ROTATING_MEMBER = 1


class CommandRunner(Protocol):
    options: Namespace
    cluster: Path
    role: Role

    def start_command(self, *arguments: str) -> subprocess.Popen[str]: ...

    def run_command(self, *arguments: str) -> Any: ...


class ChangeSchedule:
    def __init__(self, host: CommandRunner, validators: list[Validator]) -> None:
        self.host, self.validators = host, validators
        self.cluster_flag = f"--cluster={host.cluster}"
        self.newcomer = count_validators(host.options.hosts)

    def run_changes(self, stop_event: Event) -> list[JsonObject]:
        """Returns the changes that this host has made, each with the duration of its last command."""
        options, records = self.host.options, []
        for position, name in enumerate(CHANGE_NAMES):
            second = options.fault_at + position * CHANGE_INTERVAL_S
            if stop_event.wait(options.start_at + second - time.time()):
                break
            make_change: Callable[[], JsonObject | None] = getattr(self, name)
            if result := make_change():
                records.append({"change": name, "second": second, **result})
        return records

    def rotate_transfer_key(self) -> JsonObject | None:
        is_local = ROTATING_MEMBER in self.host.role.members
        return self.rotate_key(ROTATING_MEMBER, "transfer") if is_local else None

    def rotate_voter_key(self) -> JsonObject | None:
        """That of the validator which the busiest member calls."""
        return self.rotate_key(0, "validator") if 0 in self.host.role.validators else None

    def rotate_leader_key(self) -> JsonObject | None:
        leader = self.find_local_leader()
        return self.rotate_key(leader.entry["index"], "validator") if leader else None

    def add_member(self) -> JsonObject | None:
        if not self.has_newcomer():
            return None
        directory = self.host.cluster / f"validator-{self.newcomer}"
        root = json.loads((self.host.cluster / "cluster.json").read_text())["genesis_root"]
        join = ["change", "join", f"--dir={directory}", "--name=newcomer", f"--genesis-root={root}"]
        self.host.run_command(*join)
        result = self.apply_change(f"--add-member={directory / 'member.json'}")
        options = self.host.options
        template = self.host.cluster / f"validator-{self.newcomer - 1}/node.toml"
        address = (options.hosts[options.index].name, options.base_port + 2 * self.newcomer)
        (directory / "node.toml").write_text(move_validator(template.read_text(), *address))
        self.host.start_command("node", f"--config={directory / 'node.toml'}")
        return result

    def rotate_admin_key(self) -> JsonObject | None:
        return self.rotate_key(self.newcomer, "admin") if self.has_newcomer() else None

    def remove_leader(self) -> JsonObject | None:
        if not (leader := self.find_local_leader()):
            return None
        leader.is_removed = True
        return self.apply_change(f"--remove-member={leader.entry['index']}")

    def revoke_key(self) -> JsonObject | None:
        """The command returns once it has verified the seal, after which the key spends nothing."""
        if not self.has_newcomer():
            return None
        member = f"--member={self.newcomer}"
        result = self.time_command("revoke-key", self.cluster_flag, member)
        transfer = ["transfer", self.cluster_flag, member, "--from=0", "--to=1", "--amount=1"]
        if (code := self.host.start_command(*transfer).wait()) != 2:
            raise RuntimeError(f"`transfer` with the revoked key exited with {code}, expected 2")
        return result

    def has_newcomer(self) -> bool:
        return self.newcomer - 1 in self.host.role.validators

    def find_local_leader(self) -> Validator | None:
        running = (entry for entry in self.validators if entry.statuses and entry.is_running())
        leaders = (
            entry for entry in running if entry.statuses[-1]["leader"] == entry.entry["index"]
        )
        return next(leaders, None)

    def rotate_key(self, member: int, key: str) -> JsonObject:
        return self.time_command(
            "rotate-key", self.cluster_flag, f"--member={member}", f"--key={key}"
        )

    def apply_change(self, action: str) -> JsonObject:
        path = str(self.host.cluster / "change.json")
        self.host.run_command("change", "propose", self.cluster_flag, action, f"--output={path}")
        return self.time_command("change", "apply", path, self.cluster_flag)

    def time_command(self, *arguments: str) -> JsonObject:
        start = time.monotonic()
        result: JsonObject = self.host.run_command(*arguments)
        return result | {"duration_ms": round(1e3 * (time.monotonic() - start))}


def move_validator(config_text: str, host: str, api_port: int) -> str:
    """Returns a node.toml that listens on `api_port` and the next port, and publishes them."""
    for key, port in (("api_listen", api_port), ("peer_listen", api_port + 1)):
        config_text = re.sub(rf'(?m)^({key} = ".*:)\d+', rf"\g<1>{port}", config_text)
    addresses = f'api_url = "http://{host}:{api_port}"\npeer_address = "{host}:{api_port + 1}"\n'
    return config_text.replace("[advertise]\n", f"[advertise]\n{addresses}")


def find_change_errors(changes: list[JsonObject]) -> list[str]:
    names = tuple(change["change"] for change in changes)
    return [] if names == CHANGE_NAMES else [f"the changes were {names}, expected {CHANGE_NAMES}"]
