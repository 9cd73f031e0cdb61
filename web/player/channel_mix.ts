// Channel indexes of Web Audio's 5.1 layout.
const [LEFT, RIGHT, CENTER, LFE, SURROUND_LEFT, SURROUND_RIGHT] = [0, 1, 2, 3, 4, 5];
const SURROUND_CHANNEL_COUNT = 6;

/**
 * By channel count, the 5.1 channel that takes each decoded channel. Web Audio mixes only mono,
 * stereo, quadraphonic and 5.1 audio; of other layouts it drops the channels that a device lacks.
 */
const TARGET_CHANNELS: Partial<Record<number, number[]>> = {
  3: [LEFT, RIGHT, CENTER],
  4: [LEFT, RIGHT, CENTER, CENTER],
  5: [LEFT, RIGHT, CENTER, SURROUND_LEFT, SURROUND_RIGHT],
  7: [LEFT, RIGHT, CENTER, LFE, CENTER, SURROUND_LEFT, SURROUND_RIGHT],
  8: [LEFT, RIGHT, CENTER, LFE, SURROUND_LEFT, SURROUND_RIGHT, SURROUND_LEFT, SURROUND_RIGHT],
};

/** Copies `samples`, decoded from `codec`, into a buffer with a layout that Web Audio mixes. */
export function createAudioBuffer(samples: AudioData, codec: string): AudioBuffer {
  const { sampleRate, numberOfChannels: planeCount, numberOfFrames: length } = samples;
  // Four channels of AAC have a front and a back center instead.
  const isQuadraphonic = planeCount === 4 && codec === "opus";
  const targets = isQuadraphonic ? undefined : TARGET_CHANNELS[planeCount];
  const numberOfChannels = targets ? SURROUND_CHANNEL_COUNT : planeCount;
  const buffer = new AudioBuffer({ sampleRate, numberOfChannels, length });
  const plane = new Float32Array(length);
  for (let planeIndex = 0; planeIndex < planeCount; planeIndex += 1) {
    samples.copyTo(plane, { planeIndex, format: "f32-planar" });
    const channel = buffer.getChannelData(targets?.[planeIndex] ?? planeIndex);
    channel.set(plane.map((sample, index) => sample + (channel[index] ?? 0)));
  }
  return buffer;
}
