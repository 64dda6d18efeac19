"""The archive that a configuration names."""

from functools import partial

from cachetools.func import ttl_cache

from slicefarm.archive.bundled import BundledArchive
from slicefarm.archive.folder import FolderArchive
from slicefarm.archive.objects import Archive
from slicefarm.model.buckets import load_access
from slicefarm.model.config import ClusterConfig


def open_archive(config: ClusterConfig) -> Archive:
    """It touches nothing yet."""
    assert config.archive_dir
    if not config.s3_access:
        return FolderArchive(config.archive_dir)
    from slicefarm.archive.s3 import S3Archive  # Its library is slow to import.

    access = ttl_cache(maxsize=1, ttl=1)(load_access)
    return BundledArchive(S3Archive(config.archive_dir, partial(access, config.s3_access)))
