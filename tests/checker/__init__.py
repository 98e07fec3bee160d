"""Records a client history through the HTTP API and checks it against the service's promises.

The checker shares no code with the server and needs only the standard library.
"""
