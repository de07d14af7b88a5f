"""Assigns validators, load and crashes to hosts. Every host computes the same assignment."""

from __future__ import annotations

import random
from typing import Any, NamedTuple

JsonObject = dict[str, Any]

DEFAULT_VALIDATORS_PER_HOST = 2


class Host(NamedTuple):
    name: str
    validator_count: int
    site: str


class Role(NamedTuple):
    validators: range
    # The members whose transfers the host sends.
    members: range


def parse_hosts(text: str) -> list[Host]:
    def parse_host(name: str, validator_count: str = "", site: str = "") -> Host:
        return Host(name, int(validator_count or DEFAULT_VALIDATORS_PER_HOST), site)

    hosts = [parse_host(*entry.split(":")) for entry in text.replace(",", " ").split()]
    if count_validators(hosts) == 0 or any(host.validator_count < 0 for host in hosts):
        raise ValueError(text)
    return hosts


def count_validators(hosts: list[Host]) -> int:
    return sum(host.validator_count for host in hosts)


def assign_roles(hosts: list[Host], seed: int) -> list[Role]:
    """Returns each host's role.

    A site's validators are consecutive, and in random order of host, so an index says nothing about
    a host's speed. Its hosts without a validator share its members. If it has none, each host sends
    for its own validators' members.
    """
    order = random.Random(seed).sample(range(len(hosts)), len(hosts))
    roles, end = {}, 0
    for site in dict.fromkeys(host.site for host in hosts):
        indices = [index for index in order if hosts[index].site == site]
        clients = [index for index in indices if hosts[index].validator_count == 0]
        start = end
        for index in indices:
            validators = range(end, end + hosts[index].validator_count)
            roles[index] = Role(validators, range(0) if clients else validators)
            end = validators.stop
        for rank, index in enumerate(clients):
            bounds = [start + (end - start) * part // len(clients) for part in (rank, rank + 1)]
            roles[index] = Role(range(0), range(*bounds))
    return [roles[index] for index in range(len(hosts))]


def list_validator_hosts(hosts: list[Host], roles: list[Role]) -> list[str]:
    names = {index: host.name for host, role in zip(hosts, roles) for index in role.validators}
    return [names[index] for index in sorted(names)]


def select_crashes(
    validator_count: int, crash_count: int, leader: int | None, seed: int
) -> list[int]:
    order = random.Random(f"crash {seed}").sample(range(validator_count), validator_count)
    return sorted(order, key=lambda index: index != leader)[:crash_count]
