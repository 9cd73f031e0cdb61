import { type Epoch, type Frame, type Gap, type Position, compareEpochs } from "./messages";

/**
 * The first frame that a viewer's decoder lacks. Every frame from a keyframe up to it has arrived,
 * live or as a decode-only frame, or is disposable. See src/base/decoder_position.h.
 */
export class DecoderPosition {
  private next?: Position;
  private rendition = 0;

  /** Returns nothing unless the decoder has a keyframe of `epoch` in `rendition`. */
  findNextSequence(epoch: Epoch, rendition: number): number | undefined {
    const isCurrent = this.next && compareEpochs(this.next.epoch, epoch) === 0;
    return isCurrent && rendition === this.rendition ? this.next?.sequence : undefined;
  }

  /** True if `frame` is the first one that the decoder lacks, or a later keyframe. */
  acceptsFrame({ epoch, sequence, isKeyframe, track, rendition }: Frame): boolean {
    if (isKeyframe) {
      return (
        !this.next || (compareEpochs(epoch, this.next.epoch) || sequence - this.next.sequence) >= 0
      );
    }
    return (
      sequence === this.findNextSequence(epoch, track === "audio" ? this.rendition : rendition)
    );
  }

  /** The decoder has got `frame`, and every frame that it references. */
  addFrame({ epoch, sequence, track, rendition }: Frame): void {
    this.next = { epoch, sequence: sequence + 1 };
    this.rendition = track === "video" ? rendition : this.rendition;
  }

  addGap({ epoch, first, last, isDisposable }: Gap): void {
    const sequence = this.findNextSequence(epoch, this.rendition);
    if (isDisposable && sequence !== undefined && first <= sequence && sequence <= last) {
      this.next = { epoch, sequence: last + 1 };
    }
  }
}
