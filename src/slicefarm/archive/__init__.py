"""The archive: objects behind put, get, list and delete, and whose they are."""
