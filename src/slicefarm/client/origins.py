"""Finding the scans that a re-run's recipe names."""

from slicefarm.client.scans import Scans
from slicefarm.model.errors import Problem, deleted_original
from slicefarm.model.scan import name_if_taken


async def name_now(client: Scans, name: str, scan_id: str) -> str:
    """After the ledger's loss, another scan may have taken the name, and may have been deleted since."""
    try:
        if (await client.recipe(name)).id == scan_id:
            return name
    except Problem as problem:
        if problem.code != "deleted":
            raise
        if not await _exists(client, name_if_taken(name, scan_id)):
            raise deleted_original(name) from None
    return name_if_taken(name, scan_id)


async def _exists(client: Scans, name: str) -> bool:
    try:
        return bool(await client.status(name))
    except Problem as problem:
        if problem.code != "unknown_scan":
            raise
        return False
