"""Runs a real cluster in a private network namespace and injects faults into it."""
