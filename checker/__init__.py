"""Checks the cluster's promises from outside: record what clients saw while faults ran, then judge the record."""
