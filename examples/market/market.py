"""A market with collateral, direct debits and all-or-nothing settlement, through four gateways.

Member 0 is the operator. Each other member trades, with a settlement account and a collateral
account. docs/integrate/market.md explains the model, and `run` starts the ledger and the gateways.
"""

import json
import sys
import time
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from pathlib import Path
from urllib.error import HTTPError, URLError
from urllib.request import Request, urlopen

OPERATOR = 0
CLEARING_ACCOUNT = 0
COLLATERAL = 4000
RETRY_COUNT = 120


class Gateway:
    """The gateway of one member."""

    def __init__(self, directory, member):
        announcement = (directory / f"gateway-{member}.json").read_text()
        self.url = json.loads(announcement)["url"]
        self.token = (directory / f"gateway-{member}.token").read_text().strip()

    def send_call(self, path, body=None, key=None):
        """Repeats the call until it has a final answer. `key` makes that safe for a submission."""
        headers = {
            "Authorization": f"Bearer {self.token}",
            "Content-Type": "application/json",
        }
        if key is not None:
            headers["Idempotency-Key"] = key
        data = None if body is None else json.dumps(body).encode()
        for _ in range(RETRY_COUNT):
            try:
                with urlopen(
                    Request(f"{self.url}/v1/{path}", data, headers)
                ) as response:
                    return json.load(response)
            except HTTPError as error:
                if error.code < 500:
                    raise RuntimeError(f"{path}: {error.read().decode()}") from error
            except URLError:
                pass
            time.sleep(0.5)
        raise TimeoutError(f"{path} has no final answer after {RETRY_COUNT} attempts")

    def submit_call(self, path, body, key, expected="applied"):
        """A saved call may be a rejection, so this checks each status."""
        results = self.send_call(path, body, key)["results"]
        statuses = {result["status"] for result in results} - {"linked_failed"}
        check_equal(statuses, {expected}, key)
        return results

    def get_balance(self, account):
        return int(self.send_call(f"accounts/{account}")["balance"])


@dataclass
class Trader:
    member: int
    gateway: Gateway
    settlement_account: int
    collateral_account: int


def check_equal(actual, expected, description):
    if actual != expected:
        raise AssertionError(f"{description}: got {actual}, expected {expected}")


def create_transfer(source, target, amount, **fields):
    return {"from": source, "to": target, "amount": str(amount), **fields}


def join_market(trader):
    """Posts collateral under a lock, and gives the operator a mandate for direct debits."""
    deposit = create_transfer(
        trader.settlement_account, trader.collateral_account, COLLATERAL
    )
    trader.gateway.submit_call("transfers", {"transfers": [deposit]}, "deposit")
    expires_at = (datetime.now(UTC) + timedelta(days=90)).isoformat()
    for key, account, is_locked in [
        ("collateral", trader.collateral_account, True),
        ("mandate", trader.settlement_account, False),
    ]:
        grant = {
            "account": account,
            "grantee": OPERATOR,
            "expires_at": expires_at,
            "is_locked": is_locked,
        }
        trader.gateway.submit_call("grants", grant, key)


def read_grants(operator):
    """The operator's grants by owner and by whether they are locked, with verified balances."""
    grants = operator.send_call("grants?role=grantee&limit=1000")["grants"]
    return {(grant["owner"], grant["is_locked"]): grant for grant in grants}


def create_settlement(period, debits, credits):
    """One linked group: each debit pays the clearing account, which then pays each credit."""
    legs = [
        create_transfer(
            grant["account"], CLEARING_ACCOUNT, amount, grant_id=grant["grant_id"]
        )
        for grant, amount in debits
    ]
    legs += [create_transfer(CLEARING_ACCOUNT, *credit) for credit in credits]
    for leg in legs:
        leg.update(reference=period, linked=leg is not legs[-1])
    return {"transfers": legs}


def settle_period(operator, period, positions):
    """Settles each member's net position, and covers a shortfall from that member's collateral."""
    grants = read_grants(operator)
    debits = [(grants[member, False], -net) for member, net in positions if net <= 0]
    credits = [
        (grants[member, False]["account"], net) for member, net in positions if net > 0
    ]
    settlement = create_settlement(period, debits, credits)
    predictions = operator.send_call("transfers/dry-run", settlement)["results"]
    covered = []
    for (mandate, amount), prediction in zip(debits, predictions):
        shortfall = int(prediction.get("shortfall", 0))
        covered.append((mandate, amount - shortfall))
        if shortfall:
            print(f"{period}: member {mandate['owner']} lacks {shortfall}")
            covered.append((grants[mandate["owner"], True], shortfall))
    if covered != debits:
        # Only to show that a settlement with a defaulter moves nothing.
        key = f"{period}-uncovered"
        operator.submit_call("transfers", settlement, key, "insufficient_funds")
        check_equal(read_balances(operator), list_balances(grants), key)
    operator.submit_call(
        "transfers", create_settlement(period, covered, credits), period
    )
    check_equal(operator.get_balance(CLEARING_ACCOUNT), 0, "the clearing account")
    print(f"{period}: settled; the balances are {read_balances(operator)}")


def list_balances(grants):
    return [int(grant["balance"]) for grant in grants.values()]


def read_balances(operator):
    return list_balances(read_grants(operator))


def run_market(directory):
    operator = Gateway(directory, OPERATOR)
    traders = [
        Trader(member, Gateway(directory, member), 2 * member - 1, 2 * member)
        for member in (1, 2, 3)
    ]
    for trader in traders:
        join_market(trader)
    settle_period(operator, "period-1", [(1, -1500), (2, 0), (3, 1500)])
    check_equal(
        read_balances(operator), [4500, 4000, 6000, 4000, 7500, 4000], "period-1"
    )

    # Member 2 owes more than it has, and cannot withdraw its collateral first.
    defaulter = traders[1]
    withdrawal = {
        "transfers": [
            create_transfer(
                defaulter.collateral_account, defaulter.settlement_account, COLLATERAL
            )
        ]
    }
    defaulter.gateway.submit_call("transfers", withdrawal, "escape", "account_locked")
    settle_period(operator, "period-2", [(1, 9000), (2, -8500), (3, -500)])
    check_equal(read_balances(operator), [13500, 4000, 0, 1500, 7000, 4000], "period-2")

    entries = defaulter.gateway.send_call("feed?reference=period-2")["entries"]
    paid = [entry["amount"] for entry in entries if entry["status"] == "applied"]
    check_equal(paid, ["6000", "2500"], "the defaulter's feed")

    lock = read_grants(operator)[defaulter.member, True]
    operator.submit_call(f"grants/{lock['grant_id']}/end", {}, "release-2")
    withdrawal["transfers"][0]["amount"] = lock["balance"]
    defaulter.gateway.submit_call("transfers", withdrawal, "withdrawal")
    print(f"member {defaulter.member} has withdrawn its remaining {lock['balance']}")


if __name__ == "__main__":
    run_market(Path(sys.argv[1]))
