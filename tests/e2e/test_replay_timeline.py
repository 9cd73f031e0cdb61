"""Replays of broadcasts that pause, jump, start their tracks apart or change their codecs."""

import collections
import concurrent.futures
import dataclasses
import itertools
import signal
import subprocess
import urllib.request

import pytest
from http_tools import count_durable_segments, fetch_status, fetch_url, read_metrics
from media_tools import FFMPEG, decode_track, decode_video, encode_clip
from releases import find_release
from replay_tools import (
    TOLERANCE_S,
    copy_to_mp4,
    download_playlist,
    fetch_playlist,
    list_segment_urls,
    play_with_hls_js,
    sum_durations,
    wait_for_end,
)
from scripted_broadcast import (
    ScriptedPublisher,
    encode_packets,
    probe_media,
    remove_packets,
    shift_packets,
)
from test_webrtc import OUTBOUND_VIDEO, PeerPage

STREAM = "europe.show"
HEVC = "libx265 -preset ultrafast -x265-params log-level=none:open-gop=0:pools=1"
AV1 = "libaom-av1 -cpu-used 8 -usage realtime -threads 1"


@dataclasses.dataclass
class Case:
    """create_sessions(encode) returns the packets of each session."""

    duration_s: float
    create_sessions: object
    # The picture of a keyframe stands in for missing video.
    repeats_keyframe: bool = False
    # Whether ffmpeg can read the whole playlist: it cannot change codecs within an input.
    suits_ffmpeg: bool = True
    suits_chromium: bool = True


def use_negative_offsets(packets):
    delay_s = next(p.presentation_time_s - p.decode_time_s for p in packets if p.track == "video")
    assert delay_s > 0
    delayed = [
        dataclasses.replace(p, decode_time_s=p.decode_time_s + delay_s * (p.track == "video"))
        for p in packets
    ]
    return sorted(delayed, key=lambda packet: packet.decode_time_s)


def pause_encoder(start_s, end_s):
    """Return options with which the video resumes inside its group of pictures."""
    return f"-vf select=not(between(t\\,{start_s}\\,{end_s}))"


CASES = {
    "video_pause": Case(20, lambda encode: [remove_packets(encode(20), "video", 3, 16)]),
    "encoder_pause": Case(20, lambda encode: [encode(20, options=pause_encoder(3, 15))]),
    "encoder_pause_before_keyframe": Case(
        20, lambda encode: [encode(20, options=pause_encoder(3.99, 15.99))]
    ),
    "long_encoder_pause": Case(45, lambda encode: [encode(45, options=pause_encoder(3, 40))]),
    "long_video_pause": Case(
        80, lambda encode: [remove_packets(encode(80), "video", 3, 76)], repeats_keyframe=True
    ),
    "encoder_pause_over_60_s": Case(
        84,
        lambda encode: [encode(84, options=f"-g 250 {pause_encoder(3, 75)}")],
        repeats_keyframe=True,
    ),
    "video_ends_early": Case(
        24, lambda encode: [remove_packets(encode(24), "video", 3, 25)], repeats_keyframe=True
    ),
    "muted_audio": Case(12, lambda encode: [remove_packets(encode(12), "audio", 3, 8)]),
    "long_muted_audio": Case(
        20, lambda encode: [remove_packets(encode(20, options="-ac 2"), "audio", 3, 16)]
    ),
    "late_audio": Case(12, lambda encode: [remove_packets(encode(12), "audio", 0, 7)]),
    "late_video": Case(
        8, lambda encode: [remove_packets(encode(8), "video", 0, 2)], repeats_keyframe=True
    ),
    "jump": Case(12, lambda encode: [shift_packets(encode(12), 3600, start_s=5)]),
    "reset": Case(12, lambda encode: [encode(7) + encode(5)]),
    "reset_within_segment": Case(11, lambda encode: [encode(3) + encode(8)]),
    "long_gop": Case(25, lambda encode: [encode(25, options="-g 250")]),
    "intra_refresh": Case(12, lambda encode: [encode(12, options="-bf 0 -intra-refresh 1")]),
    "negative_offsets": Case(6, lambda encode: [use_negative_offsets(encode(6))]),
    "new_size": Case(8, lambda encode: [encode(4) + shift_packets(encode(4, size="320x180"), 4.1)]),
    "new_size_after_pause": Case(
        8, lambda encode: [encode(4) + shift_packets(encode(4, size="320x180"), 4.8)]
    ),
    "new_audio_format": Case(
        8, lambda encode: [encode(4), encode(4, size="320x180", options="-ar 22050 -ac 2")]
    ),
    "new_sample_rate": Case(
        9, lambda encode: [encode(5) + shift_packets(encode(4, options="-ar 44100 -ac 2"), 5.1)]
    ),
    "muted_surround": Case(
        6, lambda encode: [remove_packets(encode(6, options="-ac 6"), "audio", 1, 4)]
    ),
    "sessions_with_one_track": Case(
        12,
        lambda encode: [encode(4, options="-an"), encode(4, options="-vn"), encode(4)],
        repeats_keyframe=True,
    ),
    "new_codecs": Case(
        8, lambda encode: [encode(4), encode(4, AV1, "libopus")], suits_ffmpeg=False
    ),
    "reconnect_without_b_frames": Case(8.2, lambda encode: [encode(4, options="-bf 0")] * 2),
    "reconnect_adds_b_frames": Case(8.2, lambda encode: [encode(4, options="-bf 0"), encode(4)]),
    "mp3_then_aac": Case(
        8.2, lambda encode: [encode(4, audio="libmp3lame"), encode(4)], suits_ffmpeg=False
    ),
    "av1_opus": Case(8, lambda encode: [remove_packets(encode(8, AV1, "libopus"), "audio", 2, 5)]),
    # Chromium decodes HEVC only in hardware.
    "hevc": Case(6, lambda encode: [encode(6, HEVC)], suits_chromium=False),
    "mp3": Case(
        8,
        lambda encode: [
            remove_packets(use_negative_offsets(encode(8, audio="libmp3lame")), "audio", 0, 3)
        ],
    ),
}


def publish_case(cluster, stream, case, directory):
    """Return the packets of all sessions, and the checksums of their decoded video frames."""
    checksums = {}

    def encode(*arguments, **options):
        path = directory / "source.mp4"
        packets = encode_packets(path, *arguments, **options)
        video = sorted((p for p in packets if p.track == "video"), key=get_presentation_time)
        if video:
            checksums.update(zip((p.payload for p in video), decode_video(path), strict=True))
        return packets

    sessions = case.create_sessions(encode)
    for packets in sessions:
        with ScriptedPublisher(cluster, "sin", stream) as publisher:
            publisher.send_packets(packets)
    packets = sum(sessions, [])
    return packets, [checksums[p.payload] for p in packets if p.track == "video"]


def get_presentation_time(packet):
    return packet.presentation_time_s


def check_with_ffmpeg(source, case, packets, checksums, directory, is_padded=True):
    copy = directory / "copy.mp4"
    times = copy_to_mp4(source, copy)
    if is_padded:
        assert times["audio"][-1] == pytest.approx(case.duration_s, abs=TOLERANCE_S)
        video_tolerance_s = 1.2 if case.repeats_keyframe else TOLERANCE_S
        assert times["video"][-1] == pytest.approx(case.duration_s, abs=video_tolerance_s)
    else:
        end_time_s = max(values[-1] for values in times.values())
        assert end_time_s == pytest.approx(case.duration_s, abs=TOLERANCE_S)
    decoded_checksums = decode_video(source)
    if case.repeats_keyframe:
        assert set(decoded_checksums) == set(checksums)
    else:
        assert sorted(decoded_checksums) == sorted(checksums)
    assert len(decode_track(source, "a")) >= sum(p.track == "audio" for p in packets) - 1
    return times


def check_with_hls_js(browser, url, case, seek_time_s=None):
    report = play_with_hls_js(browser, url, seek_time_s)
    assert report["errors"] == [], fetch_playlist(url)
    # A browser's playlist ends with the spacing that precedes a later broadcast.
    assert report["end_time_s"] == pytest.approx(case.duration_s + 0.1, abs=TOLERANCE_S)
    assert report["has_audio"] and report["has_video"]
    assert seek_time_s or report["range_count"] == 1


def check_replay(cluster, browser, stream, case, published, directory, wait_until):
    url = cluster.get_replay_url("fra", stream)
    wait_for_end(wait_until, url, case.duration_s)
    if case.suits_ffmpeg:
        for source in (url, download_playlist(url, directory)):
            check_with_ffmpeg(source, case, *published, directory)
    if case.suits_chromium:
        check_with_hls_js(browser, url, case)
        check_with_hls_js(browser, url, case, seek_time_s=0.7 * case.duration_s)


def replay_to_flv(cluster, stream, path):
    edge = cluster.get_node("fra")["native_address"]
    subprocess.run([cluster.binary, "replay", stream, "--edge", edge, "-o", path], check=True)
    return path


@pytest.mark.parametrize("name", CASES)
def test_broadcast_replays_whole(start_cluster, browser, wait_until, tmp_path, name):
    cluster = start_cluster("small")
    published = publish_case(cluster, STREAM, CASES[name], tmp_path)
    check_replay(cluster, browser, STREAM, CASES[name], published, tmp_path, wait_until)


@pytest.mark.parametrize("audio", ["aac", "libopus"])
def test_ffmpeg_starts_at_any_position(start_cluster, wait_until, tmp_path, audio):
    cluster = start_cluster("small")
    case = Case(12, lambda encode: [encode(12, audio=audio, options="-bf 0")])
    _, checksums = publish_case(cluster, STREAM, case, tmp_path)
    url = cluster.get_replay_url("fra", STREAM)
    wait_for_end(wait_until, url, 12)
    copy = tmp_path / "copy.mkv"
    subprocess.run(FFMPEG + ["-ss", "7", "-i", url, "-c", "copy", copy], check=True, timeout=60)
    assert decode_video(copy)[-100:] == checksums[-100:]


class EmptyOutputError(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=EmptyOutputError, reason="AV1 needs MP4 segments")
def test_older_ffmpeg_seeks_in_av1(start_cluster, wait_until, tmp_path):
    cluster = start_cluster("small")
    with ScriptedPublisher(cluster, "lon", STREAM) as publisher:
        publisher.send_packets(encode_packets(tmp_path / "source.mp4", 8, AV1))
    url = cluster.get_replay_url("fra", STREAM)
    wait_for_end(wait_until, url, 8)

    def count_video_frames(*options: str) -> int:
        command = FFMPEG + [*options, "-i", url, "-an", "-c", "copy", "-f", "framecrc", "-"]
        output = subprocess.check_output(command, text=True, timeout=60)
        return sum(not line.startswith("#") for line in output.splitlines())

    assert count_video_frames() > 0
    if count_video_frames("-ss", "3") == 0:
        raise EmptyOutputError("ffmpeg -ss 3 wrote no video frame")


@pytest.mark.parametrize(
    "audio, record",
    [
        ("libopus -ac 4 -mapping_family 255", None),
        ("libopus -ac 2 -mapping_family 255", None),
        # AAC-LC, mono, with the extension flag, which an ADTS header lacks.
        ("aac", bytes.fromhex("118900")),
    ],
    ids=["opus_4_channels", "opus_2_streams", "aac_extension"],
)
def test_ffmpeg_plays_audio_that_needs_mp4(start_cluster, wait_until, tmp_path, audio, record):
    cluster = start_cluster("small")
    packets = [
        dataclasses.replace(packet, record=record) if record and packet.track == "audio" else packet
        for packet in encode_packets(tmp_path / "source.mp4", 4, audio=audio)
    ]
    with ScriptedPublisher(cluster, "lon", STREAM) as publisher:
        publisher.send_packets(packets)
    url = cluster.get_replay_url("fra", STREAM)
    wait_for_end(wait_until, url, 4)
    streams = probe_media(url, "-count_frames", "-show_streams")["streams"]
    counts = {stream["codec_type"]: int(stream.get("nb_read_frames", 0)) for stream in streams}
    assert counts == collections.Counter(packet.track for packet in packets)


@pytest.mark.parametrize("layout", ["5.1(side)", "2.1", "hexagonal"])
def test_silence_fills_absent_aac_with_program_config(start_cluster, wait_until, tmp_path, layout):
    cluster = start_cluster("small")
    packets = encode_packets(tmp_path / "source.mp4", 4, audio=f"aac -channel_layout {layout}")
    for session in ([packet for packet in packets if packet.track == "video"], packets):
        with ScriptedPublisher(cluster, "lon", STREAM) as publisher:
            publisher.send_packets(session)
    url = cluster.get_replay_url("fra", STREAM)
    wait_for_end(wait_until, url, 8)
    (audio,) = probe_media(url, "-count_frames", "-show_streams", "-select_streams", "a")["streams"]
    assert int(audio["nb_read_frames"]) * 1024 / int(audio["sample_rate"]) > 7.9


@pytest.mark.parametrize("change_s", [4, 5])
def test_native_player_follows_new_sample_rate(
    start_cluster, browser, wait_until, tmp_path, change_s
):
    cluster = start_cluster("small")
    first, second = (
        encode_packets(tmp_path / f"{rate}.mp4", 10, options=f"-bf 0 -ar {rate}")
        for rate in (44100, 16000)
    )
    packets = remove_packets(first, "audio", change_s, 11)
    packets += [p for p in second if p.track == "audio" and p.decode_time_s > change_s + 0.03]
    with ScriptedPublisher(cluster, "lon", STREAM) as publisher:
        publisher.send_packets(sorted(packets, key=lambda packet: packet.decode_time_s))
    url = cluster.get_replay_url("fra", STREAM)
    wait_for_end(wait_until, url, 10)
    browser.get(f"{cluster.get_node('fra')['http_url']}/no-page")
    script = """
    window.video = document.body.appendChild(document.createElement("video"));
    Object.assign(video, { muted: true, src: arguments[0], playbackRate: 4 }).play();
    """
    browser.execute_script(script, url)
    wait_until(lambda: browser.execute_script("return video.currentTime") > 8, timeout_s=12)
    assert browser.execute_script("return video.buffered.length") == 1


@pytest.mark.parametrize("is_downloaded", [False, True])
@pytest.mark.parametrize("name", ["video_pause", "encoder_pause", "negative_offsets"])
def test_mp4_copy_keeps_presentation_times(
    start_cluster, wait_until, tmp_path, name, is_downloaded
):
    cluster = start_cluster("small")
    packets, _ = publish_case(cluster, STREAM, CASES[name], tmp_path)
    url = cluster.get_replay_url("fra", STREAM)
    wait_for_end(wait_until, url, CASES[name].duration_s)
    playlist = download_playlist(url, tmp_path) if is_downloaded else url
    times = copy_to_mp4(playlist, tmp_path / "copy.mp4")
    source_times = sorted(p.presentation_time_s for p in packets if p.track == "video")
    offset_s = times["video"][0] - source_times[0]
    audio_end_s = max(p.presentation_time_s for p in packets if p.track == "audio")
    # ffmpeg delays video by its most negative composition offset, which is one frame.
    assert times["audio"][-1] - audio_end_s == pytest.approx(offset_s, abs=0.045)
    pairs = zip(source_times, times["video"], strict=True)
    moved_times = [source for source, copy in pairs if abs(source + offset_s - copy) > 0.005]
    # Only the last frames before a pause may be shown during it.
    assert [time for time in moved_times if "pause" not in name or not 2.8 < time < 3.2] == []


def test_boundary_between_reordered_frames_adds_no_time(start_cluster, wait_until, tmp_path):
    cluster = start_cluster("small")
    case = Case(20, lambda encode: [encode(20, options="-vf fps=1 -bf 7 -g 250")])
    packets, _ = publish_case(cluster, STREAM, case, tmp_path)
    url = cluster.get_replay_url("fra", STREAM)
    wait_until(lambda: "#EXT-X-ENDLIST" in fetch_playlist(url))
    audio_times = copy_to_mp4(url, tmp_path / "copy.mp4")["audio"]
    duration_s = packets[-1].decode_time_s - packets[0].decode_time_s
    assert audio_times[-1] - audio_times[0] <= duration_s + TOLERANCE_S


def test_reordered_frames_at_low_frame_rate_keep_their_decode_times(
    start_cluster, browser, wait_until, tmp_path
):
    cluster = start_cluster("small")
    case = Case(20, lambda encode: [encode(20, options="-vf fps=1 -preset veryfast -bf 3 -g 4")])
    publish_case(cluster, STREAM, case, tmp_path)
    url = cluster.get_replay_url("fra", STREAM)
    wait_until(lambda: "#EXT-X-ENDLIST" in fetch_playlist(url))
    packets = probe_media(url, "-select_streams", "v", "-show_packets")["packets"]
    times_s = [float(packet["dts_time"]) for packet in packets if "dts_time" in packet]
    assert {round(end - start, 1) for start, end in itertools.pairwise(times_s)} == {1}
    assert play_with_hls_js(browser, url, None)["errors"] == []


def test_hls_js_follows_new_channel_layouts_between_keyframes(
    start_cluster, browser, wait_until, tmp_path
):
    cluster = start_cluster("small")
    stereo, surround = (
        encode_packets(tmp_path / f"{count}.mp4", 10, options=f"-bf 0 -ac {count}")
        for count in (2, 6)
    )
    # One change is in the first half of its segment, and the other in the second half.
    packets = remove_packets(stereo, "audio", 2.5, 7.5)
    packets += [p for p in surround if p.track == "audio" and 2.5 < p.decode_time_s < 7.5]
    with ScriptedPublisher(cluster, "lon", STREAM) as publisher:
        publisher.send_packets(sorted(packets, key=lambda packet: packet.decode_time_s))
    url = cluster.get_replay_url("fra", STREAM)
    wait_for_end(wait_until, url, 10)
    check_with_hls_js(browser, url, Case(10, None))
    user_agent = browser.execute_script("return navigator.userAgent")
    detection = "-v info -vn -af silencedetect=duration=0.2 -f null -".split()
    command = [*FFMPEG, "-user_agent", user_agent, "-i", url, *detection]
    log = subprocess.run(command, check=True, capture_output=True, text=True).stderr
    assert "Stream mapping" in log and "silence_start" not in log, log


@pytest.mark.parametrize("layouts", [["5.1(side)"], ["stereo", "6.1", "quad"]])
def test_hls_js_plays_aac_with_program_config_element(
    start_cluster, browser, wait_until, tmp_path, layouts
):
    cluster = start_cluster("small")
    for layout in layouts:
        options = f"-bf 0 -af aformat=channel_layouts={layout}"
        packets = encode_packets(tmp_path / "source.mp4", 3, options=options)
        with ScriptedPublisher(cluster, "lon", STREAM) as publisher:
            publisher.send_packets(packets)
    url = cluster.get_replay_url("fra", STREAM)
    duration_s = 3.12 * len(layouts) - 0.1
    wait_for_end(wait_until, url, duration_s)
    check_with_hls_js(browser, url, Case(duration_s, None))


def test_hls_js_ends_after_segment_shorter_than_composition_offset(
    start_cluster, browser, wait_until, tmp_path
):
    cluster = start_cluster("small")
    packets = encode_packets(tmp_path / "source.mp4", 6)
    keyframes = [p for p in packets if p.track == "video" and p.is_keyframe]
    with ScriptedPublisher(cluster, "sin", STREAM) as publisher:
        end_time_s = keyframes[2].decode_time_s + 0.03
        publisher.send_packets([p for p in packets if p.decode_time_s < end_time_s])
    url = cluster.get_replay_url("fra", STREAM)
    wait_until(lambda: "#EXT-X-ENDLIST" in fetch_playlist(url))
    assert fetch_playlist(url).count("#EXTINF") == 3
    check_with_hls_js(browser, url, Case(4.1, None))


def test_every_segment_of_long_groups_of_pictures_starts_with_keyframe(
    start_cluster, wait_until, tmp_path
):
    cluster = start_cluster("small")
    publish_case(cluster, STREAM, CASES["long_gop"], tmp_path)
    url = cluster.get_replay_url("fra", STREAM)
    playlist = wait_for_end(wait_until, url, 25)
    segment_urls = list_segment_urls(url, playlist)
    assert len(segment_urls) == 3
    map_url = url.replace("index.m3u8", playlist.split('#EXT-X-MAP:URI="')[1].split('"')[0])
    for segment_url in segment_urls:
        path = tmp_path / "segment.mp4"
        path.write_bytes(fetch_url(map_url)[1] + fetch_url(segment_url)[1])
        assert probe_media(path, "-select_streams", "v", "-show_frames")["frames"][0]["key_frame"]
        assert len(decode_video(path)) >= 125


def test_recordings_of_oldest_release_replay_whole(start_cluster, browser, wait_until, tmp_path):
    names = ["jump", "reset", "reset_within_segment", "long_gop", "encoder_pause", "late_audio"]
    cluster = start_cluster("small", "--upgrade-from", find_release("0.2.0"))
    published = {name: publish_case(cluster, name, CASES[name], tmp_path) for name in names}
    wait_until(lambda: count_durable_segments(cluster.get_node("fra"), names[-1]) == 6)

    def is_healthy(site):
        try:
            return fetch_status(cluster.get_node(site)["admin_url"] + "/healthz") == 200
        except OSError:
            return False

    sites = ("cgk", "sin", "fra", "lon")
    for fault in ("kill_site", "restart_site"):
        for site in sites:
            cluster.apply_fault(type=fault, site=site)
    wait_until(lambda: all(map(is_healthy, sites)), description="every site is healthy")
    for name in names:
        check_replay(cluster, browser, name, CASES[name], published[name], tmp_path, wait_until)
        path = replay_to_flv(cluster, name, tmp_path / "replay.flv")
        check_with_ffmpeg(path, CASES[name], *published[name], tmp_path, is_padded=False)


def test_generation_parameter_selects_one_broadcast(start_cluster, wait_until, tmp_path):
    cluster = start_cluster("small")
    _, checksums = publish_case(cluster, STREAM, CASES["new_codecs"], tmp_path)
    url = cluster.get_replay_url("fra", STREAM)
    last_url = list_segment_urls(url, wait_for_end(wait_until, url, 8))[-1]
    generation = last_url.rpartition("/")[2].partition("-")[0]
    assert sorted(decode_video(f"{url}?generation={generation}")) == sorted(checksums[100:])
    assert fetch_status(f"{url}?generation=last") == 400
    assert fetch_status(last_url.replace("start=", "start=-")) == 400


def test_native_publisher_replays_whole(start_cluster, browser, wait_until, tmp_path):
    """Its own segments are stored, and those that start without a keyframe have no record."""
    cluster = start_cluster("small")
    source = tmp_path / "source.mp4"
    packets = encode_packets(source, 30, options=f"-g 250 {pause_encoder(13, 25)}")
    flv = subprocess.check_output(FFMPEG + ["-i", source, "-c", "copy", "-f", "flv", "-"])
    command = [cluster.binary, "publish", STREAM, "--token", cluster.create_token(STREAM), "-"]
    command += ["--edge", cluster.get_node("sin")["native_address"]]
    subprocess.run(command, input=flv, check=True, timeout=60)
    published = packets, decode_video(source)
    check_replay(cluster, browser, STREAM, Case(30, None), published, tmp_path, wait_until)


def test_whip_broadcast_has_sound_in_hls_js(start_cluster, browser, wait_until):
    cluster = start_cluster("small")
    node = cluster.get_node("sin")
    page = PeerPage(browser, node["http_url"] + "/v1/edges", wait_until)
    session = page.publish_stream("publisher", node["http_url"], cluster.create_token(STREAM))
    page.wait_for_increase("publisher", OUTBOUND_VIDEO, "framesSent", 60)
    assert fetch_status(session["location"], "DELETE") == 200
    url = cluster.get_replay_url("fra", STREAM)
    wait_until(lambda: "#EXT-X-ENDLIST" in fetch_playlist(url))
    check_with_hls_js(browser, url, Case(sum_durations(fetch_playlist(url)), None))


def test_hls_js_follows_running_broadcast_from_its_start(
    start_cluster, browser, wait_until, tmp_path
):
    cluster = start_cluster("small", "--set", "auth.anonymous_replay=false")
    packets = encode_packets(tmp_path / "source.mp4", 20)
    token = cluster.run_command("token", "--replay", STREAM).strip()
    url = f"{cluster.get_replay_url('cgk', STREAM)}?token={token}"
    admin_url = cluster.get_node("cgk")["admin_url"]
    with concurrent.futures.ThreadPoolExecutor() as executor:
        with ScriptedPublisher(cluster, "sin", STREAM) as publisher:
            publisher.send_packets([p for p in packets if p.decode_time_s < 15])
            wait_until(lambda: sum_durations(fetch_playlist(url)) > 11)
            playback = executor.submit(check_with_hls_js, browser, url, Case(20, None))
            wait_until(lambda: read_metrics(admin_url)["storage_replayed_segments_total"] >= 6)
            publisher.send_packets([p for p in packets if p.decode_time_s >= 15])
        playback.result()


def test_playlist_has_no_end_after_publisher_moves_to_edge_without_copy(
    start_cluster, start_process, wait_until, tmp_path
):
    cluster = start_cluster("small")
    token = cluster.create_token(STREAM)
    url = cluster.get_replay_url("fra", STREAM)
    nodes = [cluster.get_node(site) for site in ("sin", "cgk")]
    clip = encode_clip(tmp_path / "clip.flv", "testsrc2", "160x90", 8).read_bytes()
    command = [cluster.binary, "publish", STREAM, "-", "--token", token]
    publisher = start_process(
        command + [f"--edge={node['native_address']}" for node in nodes], stdin=subprocess.PIPE
    )
    publisher.stdin.write(clip)
    publisher.stdin.flush()
    wait_until(lambda: sum_durations(fetch_playlist(url)) > 3)

    def count_claims(node):
        return read_metrics(node["admin_url"])["session_accepted_claims_total"]

    next_node, ingest_node = sorted(nodes, key=count_claims)
    cluster.apply_fault(type="kill_site", site=ingest_node["site"])
    wait_until(lambda: count_claims(next_node) > 0)
    assert "ENDLIST" not in wait_until(lambda: fetch_playlist(url))
    publisher.stdin.close()
    wait_for_end(wait_until, url, 8)


def test_playlist_of_running_broadcast_only_grows(start_cluster, wait_until, tmp_path):
    cluster = start_cluster("small")
    packets = encode_packets(tmp_path / "source.mp4", 14)
    url = cluster.get_replay_url("cgk", STREAM)
    with ScriptedPublisher(cluster, "sin", STREAM) as publisher:
        publisher.send_packets([p for p in packets if p.decode_time_s < 7])
        wait_until(lambda: sum_durations(fetch_playlist(url)) > 3)
        running_playlist = fetch_playlist(url)
        assert "ENDLIST" not in running_playlist and "PLAYLIST-TYPE" not in running_playlist
        publisher.send_packets([p for p in packets if p.decode_time_s >= 7])
    playlist = wait_for_end(wait_until, url, 14)
    assert running_playlist.partition("#EXT-X-MAP")[2] in playlist


def test_playlist_has_no_end_before_publisher_claims_again(
    start_cluster, start_process, wait_until, tmp_path
):
    cluster = start_cluster("small")
    url = cluster.get_replay_url("fra", STREAM)
    command = [cluster.binary, "publish", STREAM, "-", "--token", cluster.create_token(STREAM)]
    command += ["--edge", cluster.get_node("sin")["native_address"]]
    publisher = start_process(command, stdin=subprocess.PIPE)
    publisher.stdin.write(encode_clip(tmp_path / "clip.flv", "testsrc2", "160x90", 8).read_bytes())
    publisher.stdin.flush()
    wait_until(lambda: sum_durations(fetch_playlist(url)) > 3)
    publisher.send_signal(signal.SIGSTOP)
    cluster.apply_fault(type="kill_site", site="sin")
    publisher.kill()
    wait_until(lambda: "ENDLIST" in fetch_playlist(url), timeout_s=60)
    registrars = [node for node in cluster.list_nodes() if node["site"] != "sin"]
    metrics = [read_metrics(node["admin_url"]) for node in registrars]
    assert sum(values["session_ended_orphans_total"] for values in metrics) > 0


def test_reloaded_playlist_keeps_entries_when_audio_appears(start_cluster, wait_until, tmp_path):
    cluster = start_cluster("small")
    packets = remove_packets(encode_packets(tmp_path / "source.mp4", 14), "audio", 0, 9)
    url = cluster.get_replay_url("cgk", STREAM)
    with ScriptedPublisher(cluster, "sin", STREAM) as publisher:
        publisher.send_packets([p for p in packets if p.decode_time_s < 7])
        wait_until(lambda: sum_durations(fetch_playlist(url)) > 3)
        with urllib.request.urlopen(url, timeout=30) as response:
            reload_url, running_playlist = response.url, response.read().decode()
        publisher.send_packets([p for p in packets if p.decode_time_s >= 7])
    assert wait_for_end(wait_until, reload_url, 14).startswith(running_playlist)
    assert "audio=" in wait_for_end(wait_until, url, 14)


@pytest.mark.parametrize("audio", ["aac", "libopus"])
def test_reloaded_playlist_plays_past_a_change_from_mp3(
    start_cluster, browser, wait_until, tmp_path, audio
):
    cluster = start_cluster("small")
    first_packets = encode_packets(tmp_path / "source.mp4", 7, audio="libmp3lame")
    later_packets = encode_packets(tmp_path / "source.mp4", 5, audio=audio)
    url = cluster.get_replay_url("cgk", STREAM)
    with ScriptedPublisher(cluster, "sin", STREAM) as publisher:
        publisher.send_packets(first_packets)
        wait_until(lambda: sum_durations(fetch_playlist(url)) > 3)
        with urllib.request.urlopen(url, timeout=30) as response:
            reload_url, running_playlist = response.url, response.read().decode()
        publisher.send_packets(shift_packets(later_packets, 7.1))
    assert running_playlist.partition("#EXTINF")[2] in wait_for_end(wait_until, reload_url, 12.2)
    check_with_hls_js(browser, reload_url, Case(12.2, None))


def test_reloaded_playlist_cuts_long_entries_at_its_target_duration(
    start_cluster, browser, wait_until, tmp_path
):
    cluster = start_cluster("small")
    first_packets = encode_packets(tmp_path / "first.mp4", 7)
    options = f"-g 600 {pause_encoder(26, 50)}"
    later_packets = encode_packets(tmp_path / "later.mp4", 53, options=options)
    url = cluster.get_replay_url("cgk", STREAM)

    def get_reload_url(user_agent):
        request = urllib.request.Request(url, headers={"User-Agent": user_agent})
        with urllib.request.urlopen(request, timeout=30) as response:
            return response.url

    with ScriptedPublisher(cluster, "sin", STREAM) as publisher:
        publisher.send_packets(first_packets)
        wait_until(lambda: sum_durations(fetch_playlist(url)) > 3)
        reload_urls = [get_reload_url(user_agent) for user_agent in ("Mozilla/5.0", "Lavf/59.27")]
        publisher.send_packets(shift_packets(later_packets, 7.1))
    checksums = decode_video(tmp_path / "first.mp4") + decode_video(tmp_path / "later.mp4")
    for reload_url in reload_urls:
        playlist = wait_for_end(wait_until, reload_url, 60.1)
        assert "TARGETDURATION:10\n" in playlist and playlist.count("slice=") >= 6, playlist
        assert sorted(decode_video(reload_url)) == sorted(checksums)
    check_with_hls_js(browser, reload_urls[0], Case(60.1, None))
