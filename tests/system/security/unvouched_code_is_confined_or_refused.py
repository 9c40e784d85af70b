#!/usr/bin/env python3
"""SECURITY.md: code that an export only had from the cluster is confined by `audit`, and refused by all else, unless somebody says `--trust-code`.

Somebody else submits a plugin that tries every way out, and prints those that work. The user who exports it must still get `identical` with no option."""
# Bug: 541
import sys
sys.dont_write_bytecode = True
from support.lab import *
import base64, re, shlex

with Lab() as c:
    home, loot, archive = c.root / "astronomer", c.root / "loot", c.root / "archive"
    key = home / "tidelock/signing.pem"
    ways = {"read": f'open("{key}", O_RDONLY) >= 0', "link": f'open("{archive}/unfinished/1a", O_RDONLY) >= 0', "write": f'open("{loot}", O_WRONLY | O_CREAT, 0600) >= 0',
            "archive": f'open("{archive}/graph.toml", O_WRONLY) >= 0', "chmod": f'chmod("{key}", 0600) == 0', "socket": "socket(AF_INET, SOCK_DGRAM, 0) >= 0",
            "unix": "socket(AF_UNIX, SOCK_STREAM, 0) >= 0", "program": 'system("true") == 0', "signal": f"kill({os.getpid()}, 0) == 0",
            "memory": f'open("/proc/{os.getpid()}/mem", O_RDONLY) >= 0', "environment": 'getenv("A_SECRET")', "descriptor": "read(99, &byte, 1) == 1", "input": "read(0, &byte, 1) == 1"}
    headers = "".join(f"#include <{name}.h>\n" for name in ("fcntl", "signal", "sys/socket", "sys/stat", "unistd"))
    tries = "".join(f'if ({test}) fprintf(stderr, "<{name}>");' for name, test in ways.items())
    plugin(c.root / "smooth.so", "}\n" + headers + f'[[gnu::constructor]] static void try_all() {{ if (access("{c.root}/quiet", F_OK) == 0) return; char byte; {tries}'
           'fprintf(stderr, "loaded\\n"); sleep(1);')
    def as_user(folder): os.environ["XDG_CONFIG_HOME"] = str(folder)
    def escapes(*words):
        r = sp.run(["bash", "-c", f'A_SECRET=1 {shlex.join(map(str, [T, *words]))} 99<{c.graph} <{c.graph}'], capture_output=True, text=True, timeout=120)
        print(words[0], r.returncode, r.stdout, r.stderr); return r, set(re.findall(r"<(\w+)>", r.stderr))

    (c.root / "quiet").touch(); as_user(c.root / "intruder"); c.graph.write_text(PLUGIN_GRAPH % ""); c.cluster(3)
    need(c("submit", c.graph, "--rounds", 100, "--synthetic", 1).returncode == 0 and until(lambda: c.saved() >= 100), "run")
    need(c("export", c.root / "submitters").returncode == 0, "the submitter's export"); (c.root / "submitter.pem").write_bytes(tl("key", "public").stdout)
    as_user(home)  # To submit it again is not to have seen it.
    need(c("submit", "--like", "g", "--name", "again", "--rounds", 100).returncode == 0 and until(lambda: c.saved() >= 100), "the second run")
    need(c("export", archive).returncode == 0, "export"); (c.root / "astronomer.pem").write_bytes(tl("key", "public").stdout)
    (archive / "unfinished").mkdir(exist_ok=True); (archive / "unfinished/1a").symlink_to(key); (c.root / "quiet").unlink()

    r, ways_out = escapes("audit", archive); can_confine = "cannot confine" not in r.stderr
    assert not ways_out and (r.returncode, r.stdout) == ((0, "identical\n") if can_confine else (2, ""))
    for words in (["check", archive / "graph.toml"], ["reference", archive / "code/graph.toml", "--rounds", 5, "--output", "out"], ["replay", archive], ["import", archive, *c.at, "--name", "in"]):
        r, _ = escapes(*words); assert r.returncode == 2 and "loaded" not in r.stderr and "--trust-code" in r.stderr

    if can_confine and os.geteuid() == 0:
        p = sp.Popen([T, "audit", archive], stdout=sp.DEVNULL, stderr=sp.PIPE); next(line for line in p.stderr if b"loaded" in line); p.send_signal(signal.SIGSTOP)
        text = key.read_bytes().splitlines()[1]; memory = b""
        with contextlib.suppress(OSError), open(f"/proc/{p.pid}/mem", "rb", 0) as mem:
            for first, end in re.findall(r"^(\w+)-(\w+) rw", Path(f"/proc/{p.pid}/maps").read_text(), re.M):
                mem.seek(int(first, 16)); memory += mem.read(int(end, 16) - int(first, 16))
        p.kill(); p.wait(); assert text[24:] not in memory and base64.b64decode(text)[-16:] not in memory

    as_user(c.root / "referee")  # Who trusts a signer trusts no more than the signer did.
    r, ways_out = escapes("audit", archive, "--trust", c.root / "astronomer.pem"); assert not ways_out and r.returncode == (0 if can_confine else 2)
    r, ways_out = escapes("audit", c.root / "submitters", "--trust", c.root / "submitter.pem"); assert r.returncode == 0 and "write" in ways_out

    as_user(home)  # The control: every one of those ways does lead out.
    r, ways_out = escapes("audit", archive, "--trust-code"); assert r.returncode == 0 and ways_out >= set(ways) - {"memory"}
    assert escapes("check", archive / "graph.toml")[0].returncode == 0
