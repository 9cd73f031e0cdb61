"""Varints and the Protocol Buffers wire format, for messages addressed by field number."""

from dataclasses import dataclass, field

VARINT, FIXED64, LENGTH_DELIMITED = 0, 1, 2


def encode_varint(value: int) -> bytes:
    output = bytearray()
    while value >= 0x80:
        output.append(value & 0x7F | 0x80)
        value >>= 7
    output.append(value)
    return bytes(output)


def encode_zigzag(value: int) -> int:
    return value << 1 ^ value >> 63


def decode_zigzag(value: int) -> int:
    return value >> 1 ^ -(value & 1)


def prefix_length(content: bytes) -> bytes:
    return encode_varint(len(content)) + content


@dataclass
class Reader:
    """A cursor over bytes. Reading past the end raises IndexError."""

    content: bytes
    offset: int = 0

    def has_remaining_bytes(self) -> bool:
        return self.offset < len(self.content)

    def read_bytes(self, size: int) -> bytes:
        self.offset += size
        if self.offset > len(self.content):
            raise IndexError(f"offset {self.offset} exceeds the size {len(self.content)}")
        return self.content[self.offset - size:self.offset]

    def read_integer(self, size: int) -> int:
        return int.from_bytes(self.read_bytes(size), "big")

    def read_varint(self) -> int:
        value = shift = 0
        while True:
            byte = self.content[self.offset]
            self.offset += 1
            value |= (byte & 0x7F) << shift
            if byte < 0x80:
                return value
            shift += 7

    def read_length_prefixed(self) -> bytes:
        return self.read_bytes(self.read_varint())


def encode_field(number: int, value: int | bytes) -> bytes:
    if isinstance(value, int):
        return encode_varint(number << 3 | VARINT) + encode_varint(value)
    return encode_varint(number << 3 | LENGTH_DELIMITED) + prefix_length(value)


def encode_fixed64_field(number: int, value: int) -> bytes:
    return encode_varint(number << 3 | FIXED64) + value.to_bytes(8, "little")


@dataclass
class Message:
    """A decoded message. An absent field has its proto3 default."""

    integers: dict[int, int] = field(default_factory=dict)
    strings: dict[int, list[bytes]] = field(default_factory=dict)

    def get_integer(self, number: int) -> int:
        return self.integers.get(number, 0)

    def get_bytes(self, number: int) -> bytes:
        return self.strings.get(number, [b""])[-1]

    def get_message(self, number: int) -> "Message":
        return decode_message(self.get_bytes(number))

    def list_messages(self, number: int) -> list["Message"]:
        return [decode_message(content) for content in self.strings.get(number, [])]


def decode_message(content: bytes) -> Message:
    message, reader = Message(), Reader(content)
    while reader.has_remaining_bytes():
        number, wire_type = divmod(reader.read_varint(), 8)
        if wire_type == VARINT:
            message.integers[number] = reader.read_varint()
        elif wire_type == FIXED64:
            message.integers[number] = int.from_bytes(reader.read_bytes(8), "little")
        elif wire_type == LENGTH_DELIMITED:
            message.strings.setdefault(number, []).append(reader.read_length_prefixed())
        else:
            raise ValueError(f"field {number} has wire type {wire_type}; expected 0, 1 or 2")
    return message
