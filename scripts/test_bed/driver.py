"""Runs `host` on every host through a remote command, and collects the results."""

from __future__ import annotations

import shlex
import subprocess
import sys
import time
from argparse import Namespace
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TextIO

from plan import Host


def run_on_all_hosts(hosts: list[Host], options: Namespace) -> list[Path]:
    """Returns the local copy of each host's output directory."""
    options.output.mkdir(parents=True)
    start_at = int(time.time()) + options.startup

    def run_and_collect(index: int) -> Path:
        remote = [part.replace("{host}", hosts[index].name) for part in shlex.split(options.remote)]
        remote_output = str(options.data / f"output-{start_at}-{index}")
        command = [
            "python3",
            str(Path(__file__).resolve().parent),
            "host",
            f"--index={index}",
            f"--start-at={start_at}",
            f"--data={options.data}",
            f"--output={remote_output}",
            *options.options,
        ]

        def run_remotely(
            arguments: list[str], stdout: int | TextIO
        ) -> subprocess.CompletedProcess[bytes]:
            # The check names each host that failed or left no result.
            full_command = [*remote, shlex.join(arguments)]
            return subprocess.run(
                full_command, stdin=subprocess.DEVNULL, stdout=stdout, check=False
            )

        run_remotely(command, sys.stderr)
        archive = run_remotely(["tar", "-cf", "-", "-C", remote_output, "."], subprocess.PIPE)
        local_output: Path = options.output / f"host-{index}"
        local_output.mkdir()
        subprocess.run(["tar", "-xf", "-", "-C", local_output], input=archive.stdout, check=False)
        return local_output

    with ThreadPoolExecutor(len(hosts)) as pool:
        return list(pool.map(run_and_collect, range(len(hosts))))
