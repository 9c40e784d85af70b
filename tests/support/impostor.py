"""A peer that holds the read-only key and says whatever it likes, written from the wire format alone."""
import hmac
import os
import socket
import struct

CONTROL, LOG, CHECKPOINT, FRAMES, ECHO = LANES = range(5)


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = (crc >> 1) ^ (0x82F63B78 * (crc & 1))
    return crc


def pack(value):
    """Enough of MessagePack for a message's head."""
    if isinstance(value, bool):
        return b"\xc3" if value else b"\xc2"
    if isinstance(value, int):
        return b"\xcf" + struct.pack(">Q", value)
    if isinstance(value, str):
        return pack(value.encode())
    if isinstance(value, bytes):
        return b"\xda" + struct.pack(">H", len(value)) + value
    return b"\xdc" + struct.pack(">H", len(value)) + b"".join(map(pack, value))


def incarnation_in(record, address):
    """Of the agent at that address, from the cluster's record in etcd, where it follows the address."""
    after = record.split(bytes([0xA0 + len(address)]) + address.encode())[1]
    return int.from_bytes(after[1:1 + {0xCE: 4, 0xCF: 8}[after[0]]], "big")


class Impostor:
    def __init__(self, address, key_file, lane, claims_to_write=False):
        host, port = address.split(":")
        self.socket = socket.create_connection((host, int(port)), timeout=30)
        secret = bytes.fromhex(key_file.read_text().split(":")[1][:64])
        challenge = self.read(42)
        response = challenge[:9] + bytes([lane, claims_to_write]) + os.urandom(32)
        self.socket.sendall(response + hmac.digest(secret, b"dialer\0" + challenge + response + bytes(64), "sha256"))
        self.admitted = any(self.read(128))

    def read(self, size):
        data = b""
        try:
            while len(data) < size and (more := self.socket.recv(size - len(data))):
                data += more
        except ConnectionResetError:
            pass
        return data

    def ask(self, kind, fields, body=b""):
        """The answer's type and head, or None if the agent hangs up."""
        head = pack(fields)
        start = struct.pack("<IIBB", len(head), len(body), kind, 0)
        self.socket.sendall(start + struct.pack("<HI", crc32c(start) & 0xFFFF, crc32c(start + head + body)) + head + body)
        if not (header := self.read(16)):
            return None
        head_bytes, body_bytes, kind = struct.unpack_from("<IIB", header)
        return kind, self.read(head_bytes + body_bytes)[:head_bytes]
