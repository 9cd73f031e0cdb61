"""What a WHEP answer says about the stream, for offers in the forms that browsers send."""

import urllib.request

import pytest
from media_tools import FFMPEG

PLAYOUT_DELAY_URI = "http://www.webrtc.org/experiments/rtp-hdrext/playout-delay"
OFFERED_PROFILES = {102: "42001f", 103: "42e01f", 104: "4d001f", 105: "64001f"}
OFFER = "\r\n".join(
    ["v=0", "a=fingerprint:sha-256 " + ":".join(["AB"] * 32)]
    + ["m=video 9 UDP/TLS/RTP/SAVPF 102 103 104 105", "a=mid:0", "a=recvonly"]
    + [f"a=extmap:6/recvonly {PLAYOUT_DELAY_URI}"]
    + [f"a=rtpmap:{number} H264/90000" for number in OFFERED_PROFILES]
    + [
        f"a=fmtp:{number} profile-level-id={profile};level-asymmetry-allowed=1;packetization-mode=1"
        for number, profile in OFFERED_PROFILES.items()
    ]
)


@pytest.fixture
def request_answer(start_relay, start_process):
    """request_answer(profile) publishes H.264 of level 4 and returns the answer to OFFER."""

    def request(profile):
        relay = start_relay()
        start_process(
            FFMPEG
            + "-re -f lavfi -i testsrc=size=160x90:rate=25 -pix_fmt yuv420p -c:v libx264".split()
            + f"-preset veryfast -tune zerolatency -profile:v {profile} -level 4 -g 10".split()
            + ["-f", "flv", relay.create_publish_url("show")]
        )
        url = f"{relay.get_http_url()}/live/show"
        with urllib.request.urlopen(f"{url}.flv", timeout=30) as viewer:
            viewer.read(1000)
            headers = {"Content-Type": "application/sdp"}
            offer = urllib.request.Request(f"{url}/whep", OFFER.encode(), headers)
            return urllib.request.urlopen(offer, timeout=30).read().decode()

    return request


@pytest.mark.parametrize(
    "profile, expected",
    [("baseline", "103 profile-level-id=42e028"), ("high", "105 profile-level-id=640028")],
)
def test_answer_has_profile_and_level_of_stream(request_answer, profile, expected):
    assert f"a=fmtp:{expected};" in request_answer(profile)


def test_answer_accepts_extension_with_direction(request_answer):
    assert f"a=extmap:6/sendonly {PLAYOUT_DELAY_URI}" in request_answer("main")
