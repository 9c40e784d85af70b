#!/usr/bin/env python3
"""docs/deploy.md: "The handshake, etcd's values, the cluster's record, an agent's folder and an archive each carry a version, and a program that meets another says so and names both."
The commits after c752f7a changed the encoding of plans, machines, reports, appends, counters and the graph's file, and raised no version.
Below is the label and the plan of a machine on which c752f7a finished a run. The folder must be refused, or else read.
It used to be taken for empty: the plan was called damaged, and `recover` exited 0 without the run."""
# Bug: 161
import sys
sys.dont_write_bytecode = True
import base64, zlib
from support.lab import *

FILES = {
    "label":
        "c$~BH+`N1;^Le2kCQDL-4Q4IMHL$`E0RSek56b",
    "plans/a1a775f47b0094ab-10-1aa37e019e9b66ca-1aa37e019e9b66ca-1-c98a4257.plan":
        "c$}S+L1@%K6o%hyYK3jVT3rxNz34^JNhX;|dfJl|K`)Ak7s+N4^&mZHPX)=+lec72rCOBMEmSDdn->p;tOqGBQ}EQf7ZFcIDC-uzC{8R!>sAyeb9iLl|MI>6W!Trpt709EwqgICq#O$*4>xY1hqJ*7"
        "z|5oT#<Fg(6Iea^D6ttOa_pX`y?ZsdPsT@I9!S&9@<>xQj&I%_yLkSK07(8vq%`;!jcHPc$T?Oyc{+G9AcsGj3;sELzel6*_zq>3eBK#6=3e@+A;;gGx%}eo($r2(I0Yr7mHI+Czc|sIgz2Sv5v`5*"
        "77i3_&87}_iRJkibH^l{_}n$HXNIAKetu!2yEs&s)C{Bb(qtQs6m>MwhM@(1?Z(w+3jxGYJPiU`sGBGNfk2cXK_%^h1ORmo`H@Hx==CT;y&fc`-X8OEnkpVa7J*Q~Hs;pZgJ~K^Q5-3VEX;)Hm(ThJ"
        "w%*Tn+#*A<HpVAzX1}9;=gh~s3+lgO?b^~GP%D2$t;}B$<-&KdR>dy2JZ$qC#->kQCvZ3q^uQ)O@I1?;G|)ZMwRGDjlwxdCUAGy-%rg9%<ulq^Iki^xJ*+g`_gO$4$MBeC+Jtg$s3N4sU5^@$<6E}t"
        "8HD61UZ4{LQ`2C?pte<vz4$d|a+9F7cNNJhY%eW^RK1=1kuxk0efoI&>8Ab~WwGj50LnK)bub~9h9bQa#!(oCSzIriDCd6tyq)=Yvg{j7e1Js",
}
with Lab() as c:
    for name, packed in FILES.items():
        (path := c.root / "m0" / name).parent.mkdir(parents=True, exist_ok=True); path.write_bytes(zlib.decompress(base64.b85decode(packed)))
    c.cluster(2)
    if until(lambda: c.procs["m0"].poll() is not None, 5):
        said = (c.root / "m0.log").read_text(); print("the agent ended:", said); need("format" in said, "for another reason"); sys.exit(0)
    r = c("recover", "--machines", 2, timeout=30); runs = c("runs").stdout
    print("recover:", r.returncode, r.stdout, r.stderr, "runs:", runs, [line for line in (c.root / "m0.log").read_text().splitlines() if "damaged" in line])
    sys.exit(int(not runs.startswith(b"g ")))
