"""A minimal QUIC client for loopback, for frames that no QUIC library sends.

It acknowledges nothing after the handshake.
"""

import hashlib
import hmac
import os
import select
import socket
import struct

from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import x25519
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

INITIAL_SALT = bytes.fromhex("38762cf7f55934b34d179ae6a4c80cadccbb7f0a")
INITIAL, HANDSHAKE, APPLICATION = range(3)
PING, ACK, ACK_ECN, CRYPTO, NEW_CONNECTION_ID, PATH_CHALLENGE = 1, 2, 3, 6, 0x18, 0x1A
TRANSPORT_CLOSE, HANDSHAKE_DONE, DATAGRAM = 0x1C, 0x1E, 0x31
TRANSPORT_PARAMETERS_EXTENSION = 57
CONNECTION_ID_BYTES = 8
KEY_PHASE_FLAG = 4


def expand_label(secret, label, size, context=b""):
    info = struct.pack(">H", size) + prefix_size(1, b"tls13 " + label) + prefix_size(1, context)
    return hmac.digest(secret, info + b"\1", "sha256")[:size]


def pack_integers(*values):
    return b"".join(struct.pack(">I", value | 2 << 30) for value in values)


def unpack_integers(data, offset, count=1):
    """Return `count` values and the offset after them."""
    values = []
    for _ in range(count):
        size = 1 << (data[offset] >> 6)
        values.append(int.from_bytes(data[offset:offset + size], "big") % (1 << 8 * size - 2))
        offset += size
    return *values, offset


def prefix_size(width, content):
    return len(content).to_bytes(width, "big") + content


def pack_crypto(content):
    return bytes([CRYPTO]) + pack_integers(0, len(content)) + content


def pack_new_connection_id(sequence, retire_prior_to=0):
    header = bytes([NEW_CONNECTION_ID]) + pack_integers(sequence, retire_prior_to)
    return header + prefix_size(1, os.urandom(CONNECTION_ID_BYTES)) + os.urandom(16)


def apply_mask(data, mask):
    return bytes(byte ^ mask_byte for byte, mask_byte in zip(data, mask))


class PacketKeys:
    def __init__(self, secret):
        self.set_secret(secret)
        self.phase_flag = 0
        header_key = expand_label(secret, b"quic hp", 16)
        self.masker = Cipher(algorithms.AES(header_key), modes.ECB()).encryptor()

    def set_secret(self, secret):
        self.secret = secret
        self.cipher = AESGCM(expand_label(secret, b"quic key", 16))
        self.iv = int.from_bytes(expand_label(secret, b"quic iv", 12), "big")

    def update_key(self):
        self.set_secret(expand_label(self.secret, b"quic ku", 32))
        self.phase_flag ^= KEY_PHASE_FLAG

    def get_nonce(self, number):
        return (self.iv ^ number).to_bytes(12, "big")


class QuicClient:
    def __init__(self, address, omitted_extension=None):
        """Sends the Initial packet, and repeats it while a busy relay declines it."""
        host, port = address.split(":")
        self.address = (host, int(port))
        self.sockets = []
        self.open_socket()
        self.destination_id = os.urandom(CONNECTION_ID_BYTES)
        self.source_id = os.urandom(CONNECTION_ID_BYTES)
        self.unused_server_ids = []
        self.frame_types = set()
        self.datagrams = []
        self.close_code = None
        self.next_number = 0
        self.crypto_input = [b""] * 3
        secret = hmac.digest(INITIAL_SALT, self.destination_id, "sha256")
        self.send_keys = {INITIAL: PacketKeys(expand_label(secret, b"client in", 32))}
        self.receive_keys = {INITIAL: PacketKeys(expand_label(secret, b"server in", 32))}
        self.private_key = x25519.X25519PrivateKey.generate()
        self.transcript = self.create_client_hello(omitted_extension)
        for _ in range(20):
            self.send_frames(pack_crypto(self.transcript), INITIAL)
            if select.select([self.socket], [], [], 1)[0]:
                break

    def create_client_hello(self, omitted_extension):
        public_key = self.private_key.public_key().public_bytes(
            serialization.Encoding.Raw, serialization.PublicFormat.Raw
        )
        # active_connection_id_limit, initial_source_connection_id and max_datagram_frame_size.
        parameters = {14: pack_integers(8), 15: self.source_id, 32: pack_integers(65535)}
        # X25519, ECDSA with P-256, the ALPN name, TLS 1.3 and the key share.
        extensions = {
            10: b"\0\2\0\x1d",
            13: b"\0\2\4\3",
            16: prefix_size(2, prefix_size(1, b"h3")),
            43: b"\2\3\4",
            51: prefix_size(2, b"\0\x1d" + prefix_size(2, public_key)),
            TRANSPORT_PARAMETERS_EXTENSION: b"".join(
                pack_integers(key, len(value)) + value for key, value in parameters.items()
            ),
        }
        extensions.pop(omitted_extension, None)
        encoded = b"".join(
            struct.pack(">H", key) + prefix_size(2, value) for key, value in extensions.items()
        )
        # No session id, TLS_AES_128_GCM_SHA256 and no compression.
        fields = b"\3\3" + os.urandom(32) + b"\0\0\2\x13\1\1\0"
        return b"\1" + prefix_size(3, fields + prefix_size(2, encoded))

    def open_socket(self):
        """Later packets come from a new port. `sockets` keeps the earlier ones."""
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.settimeout(20)
        self.socket.connect(self.address)
        self.sockets.append(self.socket)

    def send_frames(self, frames, level=APPLICATION):
        frames = frames.ljust(1200, b"\0")
        number, self.next_number = self.next_number, self.next_number + 1
        header = bytes([0x43 | self.send_keys[level].phase_flag]) + self.destination_id
        if level != APPLICATION:
            header = bytes([0xC3 | level << 5]) + b"\0\0\0\1" + prefix_size(1, self.destination_id)
            header += prefix_size(1, self.source_id) + (b"\0" if level == INITIAL else b"")
            header += pack_integers(len(frames) + 20)
        number_bytes = struct.pack(">I", number)
        keys = self.send_keys[level]
        body = keys.cipher.encrypt(keys.get_nonce(number), frames, header + number_bytes)
        mask = keys.masker.update(body[:16])
        first_byte = bytes([header[0] ^ mask[0] & (31 if level == APPLICATION else 15)])
        self.socket.send(first_byte + header[1:] + apply_mask(number_bytes, mask[1:]) + body)

    def receive_frame(self, frame_type):
        """Handle packets until one has had `frame_type` since the last such call."""
        while frame_type not in self.frame_types:
            data = self.socket.recv(65536)
            while data:
                data = self.open_packet(data)
        self.frame_types.remove(frame_type)

    def open_packet(self, data):
        """Handle the first packet of `data`, and return the rest."""
        level, offset, end = APPLICATION, 1 + CONNECTION_ID_BYTES, len(data)
        if data[0] & 128:
            level, offset = data[0] >> 5 & 1, 7 + 2 * CONNECTION_ID_BYTES
            if APPLICATION not in self.send_keys:
                self.destination_id = data[offset - CONNECTION_ID_BYTES:offset]
            size, offset = unpack_integers(data, offset + (level == INITIAL))
            end = offset + size
        if keys := self.receive_keys.get(level):
            mask = keys.masker.update(data[offset + 4:offset + 20])
            first_byte = data[0] ^ mask[0] & (31 if level == APPLICATION else 15)
            if level == APPLICATION and first_byte & KEY_PHASE_FLAG != keys.phase_flag:
                keys.update_key()
            body_offset = offset + (first_byte & 3) + 1
            number_bytes = apply_mask(data[offset:body_offset], mask[1:])
            nonce = keys.get_nonce(int.from_bytes(number_bytes, "big"))
            header = bytes([first_byte]) + data[1:offset] + number_bytes
            self.handle_frames(level, keys.cipher.decrypt(nonce, data[body_offset:end], header))
        return data[end:]

    def handle_frames(self, level, data):
        offset = 0
        while offset < len(data):
            frame_type, offset = data[offset], offset + 1
            self.frame_types.add(frame_type)
            if frame_type in (ACK, ACK_ECN):
                _, _, range_count, _, offset = unpack_integers(data, offset, 4)
                field_count = 2 * range_count + (3 if frame_type == ACK_ECN else 0)
                offset = unpack_integers(data, offset, field_count)[-1]
            elif frame_type == CRYPTO:
                position, size, offset = unpack_integers(data, offset, 2)
                if position == len(self.crypto_input[level]):
                    self.crypto_input[level] += data[offset:offset + size]
                    self.advance_handshake(level)
                offset += size
            elif frame_type == NEW_CONNECTION_ID:
                offset = unpack_integers(data, offset, 2)[-1] + 1
                self.unused_server_ids.append(data[offset:offset + CONNECTION_ID_BYTES])
                offset += CONNECTION_ID_BYTES + 16
            elif frame_type == DATAGRAM:
                size, offset = unpack_integers(data, offset)
                self.datagrams.append(data[offset:offset + size])
                offset += size
            elif frame_type == TRANSPORT_CLOSE:
                self.close_code = unpack_integers(data, offset)[0]
                return
            elif frame_type > PING and frame_type != HANDSHAKE_DONE:
                return

    def advance_handshake(self, level):
        content = self.crypto_input[level]
        has_finished_message = content[-36:-32] == b"\x14\0\0\x20"
        if level == APPLICATION or (level == HANDSHAKE and not has_finished_message):
            return
        self.transcript += content
        digest = hashlib.sha256(self.transcript).digest()
        key_material = bytes(32)
        if level == INITIAL:
            start = content.index(b"\0\x33\0\x24\0\x1d\0\x20") + 8
            server_key = x25519.X25519PublicKey.from_public_bytes(content[start:start + 32])
            key_material = self.private_key.exchange(server_key)
            self.secret = hmac.digest(bytes(32), bytes(32), "sha256")
        else:
            key = expand_label(self.client_secret, b"finished", 32)
            finished_message = b"\x14" + prefix_size(3, hmac.digest(key, digest, "sha256"))
            self.send_frames(pack_crypto(finished_message), HANDSHAKE)
        salt = expand_label(self.secret, b"derived", 32, hashlib.sha256().digest())
        self.secret = hmac.digest(salt, key_material, "sha256")
        label = b" hs traffic" if level == INITIAL else b" ap traffic"
        self.client_secret = expand_label(self.secret, b"c" + label, 32, digest)
        self.send_keys[level + 1] = PacketKeys(self.client_secret)
        server_secret = expand_label(self.secret, b"s" + label, 32, digest)
        self.receive_keys[level + 1] = PacketKeys(server_secret)
