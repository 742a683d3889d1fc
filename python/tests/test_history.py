"""Loads history into a real, secured cluster on the manual clock. Each test uses later windows than the one before."""

import multiprocessing
import os
import random
import subprocess
import sys
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
from clusters import PATIENCE_SECONDS, Cluster, cluster_in

from windlass import Account, Client, Link, Refused, WindlassError

MINUTE = 60_000
DAY = 86_400_000
DEADLINE = PATIENCE_SECONDS


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    options = "--clock", "manual", "--secure", "--keep", "400d", "--cap", "hub:=2", "--allow-id", "NA"
    with cluster_in(tmp_path_factory.mktemp("history"), 1, *options) as running:
        yield running


def client_of(cluster: Cluster, role: str) -> Client:
    secrets = cluster.folder / "credentials"
    return Client(cluster.urls, token=(secrets / f"{role}.token").read_text(), ca=secrets / "ca.pem")


@pytest.fixture
def client(cluster: Cluster) -> Iterator[Client]:
    with client_of(cluster, "admin") as admin:
        yield admin


def test_before_the_first_window_no_row_has_features(client: Client) -> None:
    frame = pd.DataFrame({"payer": ["z"], "time": [MINUTE]})
    assert list(client.lookup_frame(frame, "payer")["status"]) == [404]
    assert list(client.near_frame(frame, "payer")["status"]) == [404]


def test_odd_ids_come_back_as_they_went_in(client: Client) -> None:
    ids = ["007", "7", "NA", ' x,"y" ', "Zoë/..", "a\nb", "a\r\n\nb", "=1+1", "1e", str(2**53 + 1), "src"]
    with client.writer() as writer:
        assert writer.send([("src", "dst", 1), *(Link(id, "z", 2, "a,b") for id in ids)]).accepted == len(ids) + 1
        frame = pd.DataFrame({"src": ids, "dst": "z", "time": 3, "kind": None})
        assert writer.send_frame(frame).accepted == len(ids)
    window = client.publish(0)

    assert (window.window, window.links, window.accounts) == (0, 2 * len(ids) + 1, len(ids) + 2)
    everybody = sorted([*ids, "z", "dst"])
    assert sorted(client.labels()["account"]) == everybody
    assert set(client.labels()["size"]) == {len(everybody)}
    assert sorted(client.export_frame("labels")["account"]) == everybody
    assert sorted(row["account"] for row in client.export_rows("labels")) == everybody
    in_frame = client.export_frame("links").to_dict("records")
    assert sorted(in_frame, key=str) == sorted(client.export_rows("links"), key=str)
    assert Counter(client.export_frame("links")["kind"]) == {"a,b": len(ids), "": len(ids) + 1}
    assert client.lookup([7, "nobody"], deadline=DEADLINE).accounts == [
        Account("7", "7", len(everybody), {}, False),
        Account("nobody", None, 0, {}, False),
    ]


def test_rejections_name_the_rows_of_a_large_shuffled_frame(client: Client, caplog: pytest.LogCaptureFixture) -> None:
    times = np.random.default_rng(1).integers(DAY, 2 * DAY, 25_000)
    frame = pd.DataFrame({"src": [f"r{row}" for row in range(len(times))], "dst": "r0", "time": times})
    frame.loc[3, "src"] = None
    frame.loc[12_000, "src"] = "card:None"
    frame.loc[17_000, "src"] = "x" * 129
    frame.loc[18_000, "src"] = "two\nlines"
    frame.loc[20_000, "time"] = 5
    frame.loc[24_000, "time"] = 200 * 365 * DAY

    with client.writer() as writer:
        verdict = writer.send_frame(frame, in_order=True, time_unit="ms")

    reasons = {rejection.index: rejection.reason for rejection in verdict.rejected}
    assert reasons == {12_000: "invalid", 17_000: "invalid", 20_000: "late", 24_000: "future"}
    assert (verdict.accepted, verdict.skipped) == (24_995, 1)
    assert "1 future, 2 invalid, 1 late" in caplog.text
    assert client.status()["first_open_window"] == times.max() // MINUTE


def test_a_key_counts_links_once_and_a_late_link_can_be_restamped(client: Client) -> None:
    client.publish(3 * DAY - 1)
    frame = pd.DataFrame({"src": np.arange(10**6, 10**6 + 120_000), "dst": 10**6, "time": 3 * DAY})
    for _ in range(2):
        with client.writer() as writer:
            assert writer.send_frame(frame, key="monday", time_unit="ms").accepted == len(frame)
            verdict = writer.send([(-1, -2, 3 * DAY), (-1, -3, 0)], key="late", restamp=True, time_unit="ms")
            assert verdict.restamped == {1: 3 * DAY}
    assert client.publish(3 * DAY).links == len(frame) + 2
    with pytest.raises(Refused, match="422"), client.writer() as writer:
        writer.send_frame(frame[1:], key="monday", time_unit="ms")


def test_a_training_set_has_what_was_known_before_each_row(client: Client) -> None:
    chance = random.Random(2)
    start = 10 * DAY
    payments = pd.DataFrame(
        {
            "payer": [f"p{chance.randrange(2_000)}" for _ in range(3_000)],
            "card": [chance.choice([None, *range(3)]) and chance.randrange(1, 1_500) for _ in range(3_000)],
            "time": [start + chance.randrange(100 * MINUTE) for _ in range(3_000)],
        },
        index=[f"payment {number}" for number in range(3_000)],
    )
    frauds = {f"p{number}": start + chance.randrange(100 * MINUTE) for number in range(0, 2_000, 10)}
    change = client.tag("fraud", frauds, frauds.values(), time_unit="ms")
    assert (change.late, change.future) == ([], [])
    with client.writer() as writer:
        writer.send_frame(payments, [("payer", "card", "card")], prefixes={"card": "c"}, in_order=True, time_unit="ms")
    client.publish(start + 100 * MINUTE)

    features = client.lookup_frame(payments, ["payer", "card"], prefixes={"card": "c"}, time_unit="ms")

    assert list(features.index) == list(payments.index)
    payments["card"] = [None if pd.isna(card) else f"c{card:.0f}" for card in payments["card"]]
    rings: dict[str, set[str]] = {}
    for end, rows in payments.join(features).groupby(payments["time"] // MINUTE * MINUTE):
        for row in rows.to_dict("records"):
            assert (row["status"], row["as_of"]) == (200, end)
            for column in "payer", "card":
                ring = rings.get(row[column], set())
                known = sum(account in frauds and frauds[account] < row["as_of"] for account in ring)
                expected = (None,) * 3 if pd.isna(row[column]) else (min(ring, default=None), len(ring), known)
                assert tuple(row[f"{column}.{name}"] for name in ("label", "size", "tag:fraud")) == expected
        for payer, card in rows[["payer", "card"]].dropna().itertuples(index=False):
            ring = rings.get(payer, {payer}) | rings.get(card, {card})
            rings |= dict.fromkeys(ring, ring)
    assert features["payer.tag:fraud"].max() > 1


def test_a_row_without_a_window_has_no_features(client: Client) -> None:
    frame = pd.DataFrame({"payer": ["z", None, "z"], "time": [MINUTE, MINUTE, 300 * DAY]})
    features = client.lookup_frame(frame, "payer")
    assert list(features["status"]) == [200, 200, 404]
    assert list(features["window"].isna()) == [False, False, True]
    assert list(features["payer.size"].isna()) == [False, True, True]
    assert client.lookup_frame(frame[:0], "payer").dtypes.equals(features.dtypes)


def test_a_frame_is_looked_up_with_the_checks_of_one_that_is_sent(client: Client) -> None:
    frame = pd.DataFrame({"device": ["x1", "nan"], "time": MINUTE})
    assert list(client.lookup_frame(frame, "device", prefixes={"device": "d_"})["device.size"].isna()) == [False, True]
    with pytest.raises(ValueError, match="reformatted"):
        client.lookup_frame(frame.assign(device="102.0"), "device")
    with pytest.raises(ValueError, match="index repeats"):
        client.lookup_frame(pd.concat([frame, frame]), "device")
    with pytest.raises(ValueError, match="as a list"):
        client.near_frame(frame, "device", kinds="card,device")


def test_tags_caps_and_retractions(client: Client) -> None:
    time = 50 * DAY
    with client.writer() as writer:
        writer.send([("ann", "bob", time), ("bob", "cy", time), *((f"h{n}", "hub:1", time) for n in range(3))])
    assert client.tag("mule", ["ann", "cy", "dee"], [0, time, 200 * 365 * DAY]).late == [0]
    before = client.publish(time).window
    assert client.lookup(["bob"], deadline=DEADLINE).accounts[0].tags == {"mule": 2}
    assert client.lookup(["hub:1"], deadline=DEADLINE).accounts[0].full
    assert list(client.export_rows("full-accounts")) == [{"account": "hub:1", "window": before}]

    near = client.near("ann", kinds="", deadline=DEADLINE)
    assert [(each.account, each.hops, each.tags) for each in near.accounts] == [
        ("ann", 0, ["mule"]),
        ("bob", 1, []),
        ("cy", 2, ["mule"]),
    ]
    assert near.accounts[2].via in (("bob", "cy", time, ""), ("cy", "bob", time, ""))
    assert near.accounts[2].binds
    assert not client.near("h0", deadline=DEADLINE).accounts[1].binds
    assert [each.busy for each in client.near("h0", max_degree=2, deadline=DEADLINE).accounts] == [False, True]
    asked = pd.DataFrame({"id": ["ann", "ann", "bob", None], "time": [time, time + MINUTE, time + MINUTE, time]})
    counts = client.near_frame(asked, "id")[["id.reached", *(f"id.near:mule:{distance}" for distance in range(3))]]
    assert counts.fillna(-1).to_numpy().tolist() == [[0, 0, 0, 0], [3, 1, 0, 1], [3, 0, 2, 0], [-1] * 4]
    assert list(client.near_frame(asked[:2], "id", kinds=["card"])["id.reached"]) == [0, 1]

    client.untag("mule", ["ann"])
    retraction = client.retract(accounts=["ann"], links=[("cy", "bob")], reason="a test")
    while (shown := client.retraction(retraction.id).window) is None:
        time += MINUTE
        client.publish(time)

    found = client.lookup(["ann", "bob", "cy"], deadline=DEADLINE).accounts
    assert [(account.size, account.tags) for account in found] == [(0, {}), (1, {}), (1, {"mule": 1})]
    assert client.lookup(["bob"], deadline=DEADLINE, window=before).accounts[0].size == 3
    assert {"account": "ann", "label": None} in client.export_rows("splits", shown)
    assert client.export_frame("splits", shown)["label"].isna().sum() == 1
    with pytest.raises(Refused, match="splits"):
        client.export_frame("merges", shown)
    assert list(client.export_frame("merges", shown, splits_known=True)) == ["old_label", "label", "size"]


def test_the_manual_clock_takes_links_and_tags_from_a_clock_that_is_a_little_ahead(client: Client) -> None:
    soon = client.status()["time"] + 30_000
    assert client.writer().send([("fast", "clock", soon)]).accepted == 1
    assert client.tag("fraud", ["fast"], [soon]).future == []


def test_a_wrong_role_token_or_authority_fails_at_once(cluster: Cluster) -> None:
    with pytest.raises(Refused, match="403"):
        client_of(cluster, "read").writer()
    with pytest.raises(Refused, match="401"):
        Client(cluster.urls, ca=cluster.folder / "credentials/ca.pem").window()
    with pytest.raises(WindlassError, match="not trusted"):
        Client(cluster.urls).window()


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_a_forked_process_has_connections_of_its_own(client: Client) -> None:
    client.publish(0)
    client.lookup(["z"], deadline=DEADLINE)
    child = multiprocessing.get_context("fork").Process(target=client.lookup, args=[["z"]], kwargs={"deadline": 60})
    child.start()
    child.join()
    assert child.exitcode == 0
    client.lookup(["z"], deadline=DEADLINE)


def test_a_program_without_data_frames_needs_no_pandas(cluster: Cluster, tmp_path: Path) -> None:
    program = f"""
import sys, windlass
with windlass.Client() as client, client.writer() as writer:
    writer.send([("only", "urllib3", {250 * DAY})])
    client.tag("plain", ["only"], [{250 * DAY}])
    client.publish({250 * DAY})
    print(client.lookup(["only"], deadline=60).accounts[0].size, len(list(client.export_rows("links"))))
print(sorted(sys.modules.keys() & {{"numpy", "pandas", "pyarrow"}}))
"""
    secrets = cluster.folder / "credentials"
    settings = {
        "WINDLASS_URL": cluster.urls[0],
        "WINDLASS_CA": str(secrets / "ca.pem"),
        "WINDLASS_TOKEN": (secrets / "admin.token").read_text(),
    }
    output = subprocess.check_output([sys.executable, "-c", program], cwd=tmp_path, env=os.environ | settings)
    assert output == b"2 1\n[]\n"
