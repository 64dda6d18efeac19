"""Plays the shift benchmark's traffic on a busy stage."""

from benchmarks.shift.__main__ import Shift
from benchmarks.shift.traffic import draw_shift
from slicefarm.model.errors import Problem
from tests.coordinator.busy_stage import TICK_S, BusyStage


def play_shift(seed, load, scarce):
    """Returns the stage, and the resources for which scans were refused."""
    shift = Shift(seed=seed, load=load, scarce=scarce)
    machines = shift.machines(offers := draw_shift(seed, shift.seconds, shift.deadline_s))
    link = {"link_mb_s": machines.link_bytes_per_s / 1e6} if scarce == "link" else {}
    stage = BusyStage(shift.workers, gups=min(1000, machines.updates_per_s / shift.workers / 1e9), **link)
    if scarce == "stores":
        stage.farm.fleet.meters.disks_probed(machines.disk_bytes_per_s / shift.stores)
    refused, scans, began_s = [], {}, stage.farm.fleet.now_s
    for offer in offers:
        while stage.farm.fleet.now_s - began_s < offer.start_s:
            (stage.run if stage.farm.catalog.active() else stage.wait)(TICK_S)
        try:
            if not offer.rerun_of:
                scans[offer.name] = stage.stream(
                    offer.name, offer.settings, flats_last=offer.flats_last or offer.hides_center
                )
            elif (source := scans.get(offer.rerun_of)) and not source.unsaved:
                stage.again(offer.name, source)
        except Problem as problem:
            refused.append(problem.extra["resource"])
    stage.run(6 * shift.deadline_s)
    return stage, refused
