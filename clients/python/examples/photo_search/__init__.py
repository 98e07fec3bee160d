"""An example from photos to search results. See "Photo search example" in docs/python-client.md."""
