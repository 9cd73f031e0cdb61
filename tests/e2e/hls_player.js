// Plays an HLS playlist to its end with hls.js, and reports what a viewer would notice.
const [url, seekTime, finish] = arguments;
const video = document.body.appendChild(document.createElement("video"));
video.muted = true;
const hls = new Hls({ enableWorker: false });
const report = { errors: [], sizes: [] };

function stop() {
  const { buffered, currentTime, webkitAudioDecodedByteCount, webkitVideoDecodedByteCount } = video;
  Object.assign(report, {
    end_time_s: currentTime,
    range_count: buffered.length,
    has_audio: webkitAudioDecodedByteCount > 0,
    has_video: webkitVideoDecodedByteCount > 0,
  });
  hls.destroy();
  video.remove();
  finish(report);
}

// A loaded machine can stall playback, and a seek aborts a request.
const HARMLESS_ERRORS = ["bufferStalledError", "bufferNudgeOnStall", "aborted"];
hls.on(Hls.Events.ERROR, (_, error) => {
  if (error.fatal || !HARMLESS_ERRORS.includes(error.details)) {
    report.errors.push(`${error.details} at ${video.currentTime} s: ${error.error?.message}`);
  }
  if (error.fatal) stop();
});
video.onerror = () => {
  report.errors.push(video.error.message);
  stop();
};
video.onresize = () => report.sizes.push(`${video.videoWidth}x${video.videoHeight}`);
video.onended = stop;
// hls.js loads nothing for 1 s after a gap, and can hang if playback reaches the gap meanwhile.
const findLastGap = () => hls.latestLevelDetails.fragments.findLast((fragment) => fragment.gap);
hls.on(Hls.Events.FRAG_BUFFERED, (_, { frag }) => {
  if (frag.sn === findLastGap()?.sn + 1) video.play();
});
video.onloadeddata = () => {
  if (seekTime !== null) video.currentTime = seekTime;
  video.playbackRate = 8;
  if (!findLastGap()) video.play();
};
// With a short buffer, a seek loads its segment without the previous one.
if (seekTime !== null) hls.config.maxMaxBufferLength = 2;
hls.loadSource(url);
hls.attachMedia(video);
setTimeout(() => {
  if (video.isConnected) {
    report.errors.push(`no end; stalled at ${video.currentTime} s`);
    stop();
  }
}, 60000);
