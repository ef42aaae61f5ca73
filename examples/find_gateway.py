"""Print the URL to send reads to: a warm gateway of a large cluster, or else the URL that was given.

usage: python find_gateway.py URL
e.g.:  python read_chart.py "$(python find_gateway.py URL)" SELECTOR START END

A program that runs for long should ask again each minute, and after a read has failed.
"""

import http.client
import json
import os
import random
import socket
import ssl
import sys
import urllib.parse
import urllib.request

CLUSTER = "X-Shardline-Cluster"
TRIES, PATIENCE = 3, 2
FAILURES = (OSError, ValueError, KeyError, http.client.HTTPException)


def find_gateway(url):
    """Return one of the cluster's first gateways that is healthy, or url."""
    tokens = (os.environ.get(f"SHARDLINE_{name}") for name in ("TOKEN", "READ_TOKEN", "WRITE_TOKEN"))
    token = next(filter(None, tokens), None)
    trust = ssl.create_default_context(cafile=os.environ.get("SHARDLINE_CA_CERT") or None)
    given = urllib.parse.urlsplit(url)
    request = urllib.request.Request(f"{url}/api/v1/gateways")
    if token:
        request.add_unredirected_header("Authorization", f"Bearer {token}")
    try:
        with urllib.request.urlopen(request, timeout=PATIENCE, context=trust) as answer:
            cluster, listed = answer.headers[CLUSTER], json.load(answer)
        # If the node knows itself by another address, a proxy lies between, and here the listed addresses may be strangers'.
        if listed["self"] != given.netloc and listed["self"] != f"{socket.gethostbyname(given.hostname)}:{given.port}":
            return url
        first = listed["gateways"][: listed["first"]]
    except FAILURES:
        return url
    for host in random.sample(first, min(TRIES, len(first))):
        try:
            with urllib.request.urlopen(f"{given.scheme}://{host}/health", timeout=PATIENCE, context=trust) as health:
                if health.headers[CLUSTER] == cluster:
                    return f"{given.scheme}://{host}"
        except FAILURES:
            continue
    return url


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    print(find_gateway(sys.argv[1]))
