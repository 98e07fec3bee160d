"""Strict expected failures for the rows of docs/known-issues.md that need real processes."""
