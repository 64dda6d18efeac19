"""After a restore, event numbers are used again, so a reader skips events with no 410. Control: no restore."""

from restore_rig import CONTROL, Scan, farm_in, folder, operate, put_back, say, verdict

with folder() as root, farm_in(root) as farm:
    farm.start()
    farm.ready()
    api = farm.api()
    operate(farm, "backup", "--out", root / "backup")
    for k in range(4):
        api.run(Scan(f"g/old{k}", k))
    after = api.json("events")["events"][-1]["seq"]
    if not CONTROL:
        put_back(farm)
        farm.start()
        say(operate(farm, "rebuild"))
    names = {api.run(Scan(f"g/new{k}", k)).name for k in range(4)}
    reply = api.call("GET", f"events?after={after}")
    say("after", after, reply.status_code, reply.text[:900])
    missed = sorted(name for name in names if name not in reply.text)
    verdict(reply.status_code == 200 and bool(missed), f"status {reply.status_code}, never told of {missed}")
