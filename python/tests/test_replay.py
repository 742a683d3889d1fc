"""Writers send a restored cluster what its backup lacks."""

import time
from pathlib import Path

import pandas as pd
import pytest
from clusters import cluster_in, wait_until

from windlass import Client

HOUR = 3_600_000


def marks_in(client: Client) -> dict[str, int]:
    return {writer["name"]: writer["mark"] for writer in client.get("/v1/writers")["writers"]}


def test_windows_wait_for_every_writer_and_for_one_that_has_failed(tmp_path: Path) -> None:
    start = (time.time_ns() // 1_000_000 // HOUR - 100) * HOUR
    with cluster_in(tmp_path / "old", 1, "--clock", "manual", "--window", "1h") as old, Client(old.urls) as client:
        client.writer("cards").send([("ann", "card:1", start)])
        client.writer()
        client.publish(start)
        old.run("backup", tmp_path / "backup")

    with cluster_in(tmp_path / "new", 1, "--for-backup", tmp_path / "backup") as new, Client(new.urls) as client:
        new.run("restore", tmp_path / "backup")
        assert marks_in(client) == {"cards": start + HOUR}

        devices = client.writer()
        frame = pd.DataFrame({"src": ["bob", "ann"], "dst": "device:1", "time": [start + 50 * HOUR, start + HOUR]})
        assert devices.send_frame(frame, in_order=True).accepted == 2
        assert marks_in(client)[devices.name] == start + 50 * HOUR
        new.run("replay")

        with pytest.raises(ZeroDivisionError), client.writer("cards") as cards:
            assert cards.send([("cy", "card:1", start + 30 * HOUR)]).accepted == 1
            cards.replayed_until(start + 10 * HOUR)
            raise ZeroDivisionError
        client.publish(start + 9 * HOUR)
        assert marks_in(client)["cards"] == start + 10 * HOUR
        assert client.status()["first_open_window"] == start // HOUR + 10

        with client.writer("cards") as cards:
            assert cards.send([("dee", "card:1", start + 10 * HOUR)]).accepted == 1
        devices.caught_up()
        new.run("go-live")

        assert client.publish(start + 50 * HOUR).accounts == 6
        assert devices.send([("eve", "device:1", time.time_ns() // 1_000_000)]).accepted == 1
        devices.close()
        assert marks_in(client) == {}


def test_a_writer_that_was_there_before_the_restore_takes_its_mark_back(tmp_path: Path) -> None:
    with cluster_in(tmp_path / "old", 1, "--clock", "manual") as old, Client(old.urls) as client:
        client.writer().send([("ann", "bob", 0)])
        client.publish(0)
        old.run("backup", tmp_path / "backup")

    with cluster_in(tmp_path / "new", 1, "--clock", "manual") as new, Client(new.urls) as client:
        early = client.writer("early")
        wait_until(lambda: marks_in(client)["early"] > HOUR, "a mark of the present")
        new.run("restore", tmp_path / "backup")
        wait_until(lambda: marks_in(client).get("early", HOUR) < HOUR, "an old mark")
        new.run("replay")
        assert early.send([("bob", "cy", 60_000)]).accepted == 1
