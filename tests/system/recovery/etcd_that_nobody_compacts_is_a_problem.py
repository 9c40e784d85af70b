#!/usr/bin/env python3
"""docs/deploy.md: with logins, a recent etcd lets only root compact. A proxy here refuses as it does.

Right: an agent's log says so, status names it once old revisions pile up, and is clean again when somebody compacts."""
# Bug: 2517
import base64
import concurrent.futures
import http.client
import http.server
import json
import socket
import sys
import threading

from support.lab import Lab, need, port, until

MOST_REVISIONS = 32768
TURN = 256  # Whoever writes a multiple of this compacts.
own = threading.local()


def call(method, path, body):
    if not hasattr(own, "etcd"):
        own.etcd = http.client.HTTPConnection(c.url.removeprefix("http://"))
    own.etcd.request(method, path, body)
    reply = own.etcd.getresponse()
    return reply.status, reply.read()


class Refuser(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        refusal = 403, b'{"code":7,"message":"etcdserver: permission denied"}'
        code, reply = refusal if self.path == "/v3/kv/compaction" else call("POST", self.path, body)
        self.send_response(code)
        self.send_header("Content-Length", str(len(reply)))
        self.end_headers()
        self.wfile.write(reply)

    def log_message(self, *_):
        pass


def write(_=None):
    _, reply = call("POST", "/v3/kv/put", json.dumps({"key": base64.b64encode(b"other").decode()}))
    return int(json.loads(reply)["header"]["revision"])


def problems_after_a_turn():
    """Brings etcd to just before a multiple, which the coordinator's pulse then writes."""
    while write() % TURN < TURN - 8:
        pass
    until(lambda: int(json.loads(call("POST", "/v3/kv/range", '{"key":"AA=="}')[1])["header"]["revision"]) % TURN < 99)
    return until(c.status)["problems"]


def is_named(problems):
    return any("etcd is filling up" in problem and "--auto-compaction-mode" in problem for problem in problems)


with Lab() as c:
    c.cluster(0)
    need(until(lambda: socket.socket().connect_ex(("127.0.0.1", int(c.url.split(":")[2]))) == 0), "etcd")
    proxy = http.server.ThreadingHTTPServer(("127.0.0.1", port()), Refuser)
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    direct = c.at
    c.at = ["--etcd", f"http://127.0.0.1:{proxy.server_port}", *direct[2:]]
    for name in "m0", "m1":
        c.agent(name)
    c.at = direct
    need(until(lambda: (x := c.status()) and len(x["machines"]) == 2 and not x["problems"], 60), "no cluster")

    def has_warned():
        assert not is_named(problems_after_a_turn()), "a short history is no problem"
        return any("lets only root compact" in log.read_text() for log in c.root.glob("m*.log"))

    assert until(has_warned, 60), "no agent says that it is refused"
    with concurrent.futures.ThreadPoolExecutor(32) as pool:
        list(pool.map(write, range(MOST_REVISIONS)))
    assert until(lambda: is_named(problems_after_a_turn()), 60), "status does not say that etcd fills up"
    need(call("POST", "/v3/kv/compaction", json.dumps({"revision": write() - TURN}))[0] == 200, "compaction")
    sys.exit(int(not until(lambda: not problems_after_a_turn(), 60)))
