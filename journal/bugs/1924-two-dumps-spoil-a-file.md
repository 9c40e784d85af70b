# 1924: A dump that is waiting overwrites another's finished files

**How it showed.** One dump waits for rounds to come. A second trigger gives the same command, and so the same folder, with another span. That exits 0, and with `--unpin` gives its span up. Then the first writes its own rounds over those files, and fails to rename them. The second's voltages are in neither the folder nor a pin.

**Promise.** M1: `dump` writes a file from which `feed --vdif` makes the same frames. A folder that has a dump is refused.

**Cause.** `prepare_folder` looks only for `.vdif` files and takes no lock, and `write_file` opens the same `.part` with `O_TRUNC`.

**Fix.** A dump locks its folder before it looks into it, and a second is refused before it pins anything.

**Cost.** Dumps from two hosts into one folder on NFS may not see each other's lock.

**Test.** `radio/tests/system/vdif/two_dumps_to_one_folder_spoil_no_file.py`

**Found by** a tester of the clients and connectors.
