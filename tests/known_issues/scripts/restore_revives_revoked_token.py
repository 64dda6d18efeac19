"""A backup with two voters serves before the member with accept-loss starts. Control: a backup with three."""

import json

from restore_rig import CONTROL, Api, Scan, farm_in, folder, operate, put_back, say, until, verdict

with folder() as root, farm_in(root, ledgers=3, ledger_dead_after_s=5) as farm:
    farm.start()
    farm.ready()
    api = farm.api()
    api.run(Scan("g/kept"))
    operate(farm, "token", "g", "--out", root / "g.json")
    user = Api(api.endpoints, json.loads((root / "g.json").read_text())["token"])
    if not CONTROL:
        farm.stop("ledger-a")
        logs = {name: len(farm.log(name)) for name in ("ledger-b", "ledger-c")}
        assert until(lambda: any("The voters are now" in farm.log(n)[k:] for n, k in logs.items()), 30)
    operate(farm, "backup", "--out", root / "backup")
    operate(farm, "revoke", "g", "--all")
    assert user.call("GET", "scans/g/kept").status_code == 401
    put_back(farm)
    farm.start(*[name for name in farm.names() if name != "ledger-a"])  # Its machine is started last.
    reply = user.call("DELETE", "scans/g/kept", patience_s=30)
    say("DELETE with the revoked token:", reply)
    farm.start("ledger-a")
    farm.ready()
    say(operate(farm, "rebuild"))
    status = api.call("GET", "scans/g/kept").status_code
    say("the token now:", user.call("GET", "whoami"), "folders left:", len(list(root.glob("store-*/blobs/*"))))
    verdict(status == 410, f"after a DELETE with a revoked token, the scan gives {status}")
