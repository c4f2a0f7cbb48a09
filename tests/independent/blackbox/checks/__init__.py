"""Tests of a finished record. Nothing here touches a cluster."""
