"""Run with `python3 -m unittest discover scripts/test_bed`."""

import unittest

from changes import CHANGE_NAMES, find_change_errors, move_validator
from check import compare_balances, list_window_rates
from host import remove_sizing
from plan import assign_roles, list_validator_hosts, parse_hosts, select_crashes
from stages import HEIGHT_STAGES, summarize_stages
from summary import find_validator_errors, summarize_validators
from usage import CPU_STATES


def create_validator(index, end_counters, last_term=1, is_byzantine=False):
    status = {"is_ready": True, "leader": 0, "aggregation_lag_seconds": 3, "resident_mib": 300}
    return {
        "index": index,
        "is_byzantine": is_byzantine,
        "is_crashed": False,
        "is_running": True,
        "statuses": [status | {"second": 0, "term": 1}, status | {"second": 9, "term": last_term}],
        "counters": {"start": {"time_s": 100, "cpu_s": 1}, "end": {"time_s": 110} | end_counters},
    }


class TestBedTest(unittest.TestCase):
    def test_each_member_has_one_sender_in_its_validators_site(self):
        hosts = parse_hosts("a1:1:a,a2::a,a3::a,a4:0:a,a5:0:a,b1::b,b2::b")
        placements = set()
        for seed in range(20):
            roles = assign_roles(hosts, seed)
            names = list_validator_hosts(hosts, roles)
            placements.add(names.index("a1"))
            self.assertCountEqual([index for role in roles for index in role.members], range(9))
            self.assertEqual([len(role.validators) for role in roles], [1, 2, 2, 0, 0, 2, 2])
            self.assertFalse(any(role.members for role in roles[:3]))
            for host, role in zip(hosts, roles):
                self.assertTrue(all(names[index][0] == host.site for index in role.members))
        self.assertEqual(placements, {0, 2, 4})

    def test_crashes_include_the_leader(self):
        for leader in range(10):
            selected = select_crashes(10, 3, leader, seed=0)
            self.assertIn(leader, selected)
            self.assertEqual(len(set(selected)), 3)

    def test_only_the_sized_tables_are_removed(self):
        text = "a = 1\n[threads]\njob = 1\n[replica]\nb = 2\n[limits]\nc = 3\n"
        self.assertEqual(remove_sizing(text), "a = 1\n[limits]\nc = 3\n")

    def test_new_validator_listens_on_and_publishes_its_own_ports(self):
        text = 'api_listen = "0.0.0.0:1"\npeer_listen = "0.0.0.0:2"\n[advertise]\n'
        expected = (
            'api_listen = "0.0.0.0:8"\npeer_listen = "0.0.0.0:9"\n[advertise]\n'
            'api_url = "http://a:8"\npeer_address = "a:9"\n'
        )
        self.assertEqual(move_validator(text, "a", 8), expected)

    def test_missing_change_is_an_error(self):
        changes = [{"change": name} for name in CHANGE_NAMES]
        self.assertEqual(find_change_errors(changes), [])
        self.assertIn("expected", find_change_errors(changes[1:])[0])

    def test_wrong_or_missing_final_balances_are_an_error(self):
        results = [{"balances": {"height": height, "sha256": str(height)}} for height in (4, 5)]
        self.assertIsNone(compare_balances(results, 5, "5"))
        self.assertIn("differ", compare_balances(results, 4, "5"))
        self.assertIn("no host", compare_balances(results, 6, "5"))

    def test_throughput_covers_only_whole_windows(self):
        self.assertEqual(list_window_rates([10] * 30 + [30] * 29), [10, 20])

    def test_voter_cost_excludes_provers_and_byzantine_validators(self):
        sent = 'message_bytes_total{direction="sent",kind="shard"}'
        summary = summarize_validators(
            [
                create_validator(0, {"cpu_s": 5, sent: 50e6}, last_term=3),
                create_validator(1, {"cpu_s": 61, "proofs_produced_total": 9}),
                create_validator(2, {"cpu_s": 1}, last_term=99, is_byzantine=True),
            ]
        )
        self.assertEqual(summary["leader_changes"], 2)
        self.assertEqual(summary["voter"]["cores"], {"median": 0.4, "max": 0.4})
        self.assertEqual(summary["voter"]["sent_mbit_s"]["median"], 40)
        self.assertEqual(summary["prover"]["cores"]["median"], 6)

    def test_stages_remove_clock_offsets_and_sum_to_the_latency(self):
        def create_result(index, offset_ms, delay_ms):
            times = {stage: 1000 + 10 * rank + delay_ms for rank, stage in enumerate(HEIGHT_STAGES)}
            times |= {"request_arrived": 990, "proof_started": 1001, "proof_finished": 1015}
            trace = {stage: [(7, time_ms - offset_ms)] for stage, time_ms in times.items()}
            return {
                "index": index,
                "options": {"hosts": [["a"], ["b"]], "duration": 2},
                "clock_offset_ms": offset_ms,
                "counters": [dict.fromkeys((*CPU_STATES, "OutSegs", "RetransSegs"), 0)] * 2,
                "members": [index],
                "validators": [create_validator(index, {}) | {"trace": trace}],
            }

        results = [create_result(0, 0, 0), create_result(1, 300, 5)]
        transfer = {"member": "1", "height": "7", "scheduled_us": "680000", "receipt_us": "760000"}
        summary = summarize_stages(results, [transfer] * 100, 0, 2)
        steps = summary["transfer_ms"]["slowest"]
        self.assertEqual((steps["arrival"], steps["receipt"], sum(steps.values())), (10, 5, 80))
        self.assertEqual(summary["height_ms"]["signed"]["last"], [35, 35])
        self.assertEqual([entry["index"] for entry in summary["stragglers"]], [1])

    def test_late_or_exited_validator_is_an_error(self):
        validator = create_validator(0, {})
        self.assertEqual(find_validator_errors([validator]), [])
        self.assertIn("not ready", find_validator_errors([validator | {"statuses": []}])[0])
        self.assertIn("exited", find_validator_errors([validator | {"is_running": False}])[0])
