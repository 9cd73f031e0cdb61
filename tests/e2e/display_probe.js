// Records what a watch page presents, without using the player's own figures: the frame index in
// each picture's barcode, and the time at which each beep reaches the audio output.
const BARCODE_BIT_COUNT = 16;
const BARCODE_HEIGHT_RATIO = 1 / 12;
window.probe = { pictures: [[], []], beepTimesMs: [] };

const barcodeContext = new OffscreenCanvas(BARCODE_BIT_COUNT, 1).getContext("2d", {
  willReadFrequently: true,
});
barcodeContext.imageSmoothingEnabled = false;

function readFrameIndex(picture) {
  const width = picture.videoWidth ?? picture.width;
  const height = (picture.videoHeight ?? picture.height) * BARCODE_HEIGHT_RATIO;
  barcodeContext.drawImage(picture, 0, 0, width, height, 0, 0, BARCODE_BIT_COUNT, 1);
  const { data } = barcodeContext.getImageData(0, 0, BARCODE_BIT_COUNT, 1);
  return data
    .filter((_, offset) => offset % 4 === 0)
    .reduceRight((sum, red) => 2 * sum + (red >> 7), 0);
}

function samplePictures() {
  requestAnimationFrame(samplePictures);
  document.querySelectorAll(".picture").forEach((picture, panelIndex) => {
    const frameIndex = readFrameIndex(picture);
    const pictures = window.probe.pictures[panelIndex];
    if (frameIndex !== (pictures.at(-1)?.[0] ?? 0)) {
      pictures.push([frameIndex, Date.now()]);
    }
  });
}
samplePictures();

const startSource = AudioBufferSourceNode.prototype.start;
AudioBufferSourceNode.prototype.start = function (startTimeS) {
  const sampleIndex = this.buffer.getChannelData(0).findIndex((sample) => sample > 0.2);
  if (sampleIndex >= 0 && this.context.wasLoud === false) {
    const { contextTime, performanceTime } = this.context.getOutputTimestamp();
    const delayS = startTimeS + sampleIndex / this.buffer.sampleRate - contextTime;
    window.probe.beepTimesMs.push(Date.now() - performance.now() + performanceTime + 1000 * delayS);
  }
  this.context.wasLoud = sampleIndex >= 0;
  startSource.call(this, startTimeS);
};
