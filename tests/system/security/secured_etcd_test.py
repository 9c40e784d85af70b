"""A cluster with everything turned on: TLS, a client certificate and a login for etcd, and encryption between agents."""
import re
import socket
import ssl
import subprocess
import tempfile
import unittest
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support.agents import ROOT, Cluster, Observation, attempt, eventually, small_graph

RATE = 500


class SecuredCluster(Cluster):
    def __init__(self):
        super().__init__(3)
        subprocess.run([ROOT / "deploy/make-certificates", self.root, "127.0.0.1"], check=True, capture_output=True)
        (self.root / "login").write_text("tidelock:open: sesame\n")
        plain = self.etcd
        self.etcd = self.address[1] = plain.replace("http", "https")
        self.credentials = {"--etcd-ca": self.root / "ca.pem", "--etcd-cert": self.root / "client.pem",
                            "--etcd-cert-key": self.root / "client.key", "--etcd-login": self.root / "login"}
        extra = [word for option in self.credentials.items() for word in option]
        self.address += extra
        for name, command in self.commands.items():
            command[:] = [self.etcd if word == plain else word for word in command] + (extra if name != "etcd" else [])
        self.commands["etcd"] += ["--cert-file", self.root / "member.pem", "--key-file", self.root / "member.key",
                                  "--client-cert-auth", "--trusted-ca-file", self.root / "ca.pem"]
        self.start("etcd")
        eventually(lambda: self.etcdctl("endpoint", "health").returncode == 0)
        for words in ("user add root:secret", "user grant-role root root", "role add tidelock",
                      "role grant-permission tidelock readwrite /tidelock/ --prefix"):
            self.etcdctl(*words.split()).check_returncode()
        self.etcdctl("user", "add", "tidelock", "--new-user-password", "open: sesame").check_returncode()
        self.etcdctl("user", "grant-role", "tidelock", "tidelock").check_returncode()
        self.etcdctl("auth", "enable").check_returncode()
        self.kill("etcd")

    def etcdctl(self, *words):
        return subprocess.run(["etcdctl", "--endpoints", self.etcd, "--cacert", self.root / "ca.pem", "--cert", self.root / "client.pem",
                               "--key", self.root / "client.key", *words], capture_output=True)

    def status_with(self, changes):
        options = [word for option in (self.credentials | changes).items() if option[1] for word in option]
        return attempt("status", *self.address[:4], *options)


class SecuredEtcd(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.cluster = cls.enterClassContext(SecuredCluster())

    def test_a_graph_with_synthetic_feeds_survives_lapsed_logins_and_a_lost_machine(self):
        run = Observation(self.cluster, small_graph(), 6 * RATE, rate=RATE)
        run.reader.wait_for(RATE)
        self.cluster.kill("etcd")
        self.cluster.start("etcd")
        self.cluster.kill(self.cluster.status()["coordinator"])
        run.finish()

    def test_what_is_missing_or_wrong_is_named(self):
        (self.cluster.root / "bad-login").write_text("tidelock:guess\n")
        cases = [({"--etcd-ca": None}, "certificate is not trusted"),
                 ({"--etcd-cert": None, "--etcd-cert-key": None}, "--etcd-cert"),
                 ({"--etcd-cert-key": self.cluster.root / "member.key"}, "certificate and its key"),
                 ({"--etcd-login": self.cluster.root / "bad-login"}, "invalid user ID or password"),
                 ({"--etcd-login": None}, "user name is empty"),
                 ({"--etcd-login": self.cluster.root / "none"}, "No such file")]
        with ThreadPoolExecutor(len(cases)) as pool:
            for (_, expected), result in zip(cases, pool.map(self.cluster.status_with, [changes for changes, _ in cases])):
                self.assertNotEqual(result.returncode, 0)
                self.assertIn(expected, result.stderr)


class PeerPort(unittest.TestCase):
    def test_set_up_as_the_guide_says_it_lets_in_a_member_and_no_client(self):
        root = Path(self.enterContext(tempfile.TemporaryDirectory()))
        subprocess.run([ROOT / "deploy/make-certificates", root, "127.0.0.1"], check=True, capture_output=True)
        guide = (ROOT / "docs/deploy.md").read_text().replace("/etc/etcd", str(root))
        settings = dict(re.findall(r"^(ETCD_PEER_\w+)=(.*)", guide, re.M))
        with socket.create_server(("127.0.0.1", 0)) as free:
            url = f"https://127.0.0.1:{free.getsockname()[1]}"
        etcd = self.enterContext(subprocess.Popen(
            ["etcd", "--listen-peer-urls", url, "--listen-client-urls", "unix://client:0", "--advertise-client-urls", "unix://client:0"],
            cwd=root, env=settings | {"PATH": "/usr/bin:/usr/local/bin"}, stderr=subprocess.DEVNULL))
        self.addCleanup(etcd.kill)

        def lets_in(certificate, key):
            context = ssl.create_default_context(cafile=settings["ETCD_PEER_TRUSTED_CA_FILE"])
            context.load_cert_chain(certificate, key)
            try:
                return urllib.request.urlopen(url + "/members", context=context, timeout=30).status == 200
            except OSError:
                return False

        eventually(lambda: lets_in(settings["ETCD_PEER_CERT_FILE"], settings["ETCD_PEER_KEY_FILE"]))
        self.assertFalse(lets_in(root / "client.pem", root / "client.key"))


if __name__ == "__main__":
    unittest.main(warnings="ignore")
