"""Clients that use the public interfaces, and know nothing of faults or checks."""
