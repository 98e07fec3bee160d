"""Strict expected failures for the README's known issues that need real processes."""
