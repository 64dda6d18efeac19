# The coordinator's seams

**The problem.** `Farm` had 44 public methods in 716 lines, and shells changed its catalog at 16 places. Nine modules built the keys of records, and flags for old releases were spread over the header and its users.
Sectors, ranges and a new upkeep all had to change those same files.

| Seam | Chosen | Not chosen |
|---|---|---|
| The leader's events | Eight parts, each of which lists what it depends on. `Farm` joins them, and keeps the clock and the nodes' reports | Mixins would have kept every name, but each could still reach everything. Methods that only pass a call on would have doubled the interface |
| Who changes the catalog | Shells see a `CatalogView`, which has no changing method. mypy checks that, and an import rule keeps `Catalog` from them | A search for forbidden names would miss the next method, and any alias |
| Keys of records | `model/record_set.py`. [Blocks and runs](ranges.md) then changed few other files | |
| Old formats | `model/old_formats.py` upgrades a header as it is decoded. One number, `recipe_format`, replaces two flags and three properties | Rewriting every header once would touch ten years of scans before a leader serves, and old manifests in backups would still need the old rules |

`was_declared_as` is gone. It let a sender of 0.4.0 repeat its declaration with today's defaults. Such a scan is now resumed with its recipe's settings.

**Left.** A shell could still assign to a `Scan`'s fields, which no tool checks. `Recipe` still upgrades old recipes by itself, since it is also read from files.
