"""Scans in files. Each format only says what it holds (`contents`), and `assembly` makes a scan of that."""

from slicefarm.sources.files.choices import Choices
from slicefarm.sources.files.file_scan import FileScan
from slicefarm.sources.files.opening import open_scan

__all__ = ["Choices", "FileScan", "open_scan"]
