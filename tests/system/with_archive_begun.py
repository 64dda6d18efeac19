"""Runs an outside script that was written for 0.8.0, unchanged, and takes the operator's new step for it.

    python tests/system/with_archive_begun.py SCRIPT [ARGUMENT...]

Just before the script first asks for a scan to be archived, this has the cluster begin its archive.
If the script has left it to `up` to create the folder, that is done here too.
"""

import os
import sys
from pathlib import Path

import requests

from slicefarm import Client

_SCRIPT = "SCRIPT_WITH_ARCHIVE_BEGUN"
"""Some scripts start their own command line again, in private namespaces."""


def main():
    script = Path(os.environ.get(_SCRIPT) or os.environ.setdefault(_SCRIPT, sys.argv.pop(1)))
    request, names = requests.Session.request, {"__name__": "__main__", "__file__": str(script)}

    def begin_and_request(session, method, url, **options):
        if method == "POST" and url.endswith("/archive"):
            requests.Session.request = request
            if isinstance(folder := names.get("archive") or names.get("mount"), Path):
                folder.mkdir(exist_ok=True)
            with Client([url.partition("/v1/")[0]], options["headers"]["Authorization"].split()[1]) as operator:
                operator.begin_archive()
            print("The archive was begun.", flush=True)
        return request(session, method, url, **options)

    requests.Session.request, sys.path[0] = begin_and_request, str(script.parent)
    exec(compile(script.read_text(), script, "exec"), names)


if __name__ == "__main__":
    main()
