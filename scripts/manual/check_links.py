"""Checks that each relative link in the Markdown files names an existing file and heading."""

import re
import subprocess
import sys
from functools import cache
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]


@cache
def read_prose(page: Path) -> str:
    """Returns the text of `page` without its code blocks."""
    return re.sub(r"(?ms)^ *```.*?^ *```$", "", page.read_text())


def list_anchors(page: Path) -> set[str]:
    headings = re.findall(r"(?m)^#+ (.*)$", read_prose(page))
    return {re.sub(r"[^\w -]", "", text.lower()).replace(" ", "-") for text in headings}


def is_valid_link(page: Path, link: str) -> bool:
    path, _, anchor = link.partition("#")
    target = page.parent / path if path else page
    return target.exists() and (not anchor or anchor in list_anchors(target))


def list_broken_links() -> list[str]:
    names = subprocess.check_output(
        ["git", "ls-files", "*.md"], cwd=REPOSITORY, text=True
    )
    return [
        f"{name}: broken link {link}"
        for name in names.splitlines()
        for link in re.findall(r"\]\(([^):\s]+)\)", read_prose(REPOSITORY / name))
        if not is_valid_link(REPOSITORY / name, link)
    ]


if __name__ == "__main__":
    sys.exit("\n".join(list_broken_links()) or None)
