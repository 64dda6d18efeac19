"""Senders race with other pixels for the same slots, in batches that overlap, while the ledger loses a member."""

import random
from concurrent.futures import ThreadPoolExecutor

from tests.system.farm import scan_path
from tests.system.scans import random_scan

ANGLES, SENDERS = 600, 6


def test_each_slot_keeps_the_first_pixels_that_any_sender_was_told_are_saved(start_farm):
    farm = start_farm(coordinators=3, stores=4)
    farm.open(scan := random_scan(rows=2, columns=8, angles=ANGLES, fps=1000))
    versions = [scan.frames["projections"] + sender for sender in range(SENDERS)]
    path = f"{scan_path(scan.name)}/projections/"

    def send(sender):
        chance, first, saved, killed = random.Random(sender), 0, [], sender != 0
        urls = farm.ingest[sender % 4 :] + farm.ingest[: sender % 4]
        while indexes := range(first, min(ANGLES, first + chance.randint(1, 9))):
            if first > ANGLES // 3 and not killed:
                killed = True
                farm.kill("ledger-0")
            reply = farm.ask("PUT", path + ",".join(map(str, indexes)), urls, data=versions[sender][indexes].tobytes())
            assert reply.status_code in (200, 201, 409), reply.text
            saved += indexes if reply.ok else ()
            first = indexes.stop + chance.randint(0, 20) * (sender > 0)
        return saved

    with ThreadPoolExecutor(SENDERS) as threads:
        acknowledged = list(threads.map(send, range(SENDERS)))
        kept = list(threads.map(lambda index: farm.get(f"{path}{index}").content, range(ANGLES)))
    winners = [[version[index].tobytes() for version in versions].index(kept[index]) for index in range(ANGLES)]
    assert any(acknowledged)
    for sender, indexes in enumerate(acknowledged):
        assert {winners[index] for index in indexes} <= {sender}
    scan.frames["projections"][:] = [versions[sender][index] for index, sender in enumerate(winners)]
    farm.send(scan, [slot for slot in scan.slots if slot[0] != "projections"])
    farm.check(scan)
