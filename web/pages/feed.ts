/** The page at /feed?streams=A,B,C: one stream at a time, changed by a swipe. */
import { Client } from "../client/client";
import { PAGE_EDGE_URL, describeError, getElement, getQueryParameter, setText } from "./dom";
import { FeedSlide } from "./feed_slide";

/** A drag of the first distance starts the prefetch, and one of the second changes the stream. */
const PREFETCH_DISTANCE_PX = 8;
const SWIPE_DISTANCE_PX = 80;
/** That of the transition in feed.css. */
const TRANSITION_DURATION_MS = 200;
/** Wheel events that are less far apart belong to one gesture. */
const WHEEL_GESTURE_GAP_MS = 150;
const KEY_DIRECTIONS = new Map([
  ["ArrowUp", -1],
  ["ArrowDown", 1],
]);

const feed = getElement("#feed", HTMLElement);
const soundInput = getElement("#sound", HTMLInputElement);

class FeedPlayer {
  private readonly client = new Client({ edgeUrls: [PAGE_EDGE_URL] });
  private current: FeedSlide;
  private prefetched?: { slide: FeedSlide; direction: number };

  constructor(private readonly streams: string[]) {
    this.current = this.createSlide(0, 0);
    this.current.play();
  }

  /** `direction` is 1 for the next stream and -1 for the previous one. */
  prefetchNeighbor(direction: number): FeedSlide {
    if (this.prefetched?.direction !== direction) {
      this.cancelPrefetch();
      const index = (this.current.index + direction + this.streams.length) % this.streams.length;
      this.prefetched = { slide: this.createSlide(index, direction), direction };
    }
    return this.prefetched.slide;
  }

  cancelPrefetch(): void {
    if (this.prefetched) {
      this.removeSlide(this.prefetched.slide);
      this.prefetched = undefined;
    }
  }

  playNeighbor(direction: number): void {
    const previous = this.current;
    this.current = this.prefetchNeighbor(direction);
    this.prefetched = undefined;
    // A new element needs a layout at its first position, or it has no transition.
    this.current.element.getBoundingClientRect();
    this.current.setPosition(0);
    previous.setPosition(-direction);
    this.removeSlide(previous);
    this.current.play();
    this.applySound();
  }

  applySound(): void {
    this.current.setMuted(!soundInput.checked);
  }

  private createSlide(index: number, position: number): FeedSlide {
    const stream = this.streams[index] ?? "";
    const slide = new FeedSlide(this.client, index, stream, getQueryParameter("token"));
    slide.setPosition(position);
    feed.append(slide.element);
    return slide;
  }

  private removeSlide(slide: FeedSlide): void {
    slide.close();
    setTimeout(() => {
      slide.element.remove();
    }, TRANSITION_DURATION_MS);
  }
}

function addDragListeners(player: FeedPlayer): void {
  let startY: number | undefined;
  const setDrag = (distancePx: number): void => {
    feed.classList.toggle("dragging", startY !== undefined);
    feed.style.setProperty("--drag", `${distancePx}px`);
  };
  const endDrag = (event: PointerEvent): void => {
    const distancePx = event.clientY - (startY ?? event.clientY);
    startY = undefined;
    setDrag(0);
    if (event.type === "pointerup" && Math.abs(distancePx) >= SWIPE_DISTANCE_PX) {
      player.playNeighbor(-Math.sign(distancePx));
    } else {
      player.cancelPrefetch();
    }
  };
  feed.addEventListener("pointerdown", (event) => {
    if (event.button === 0) {
      startY = event.clientY;
      feed.setPointerCapture(event.pointerId);
    }
  });
  feed.addEventListener("pointermove", (event) => {
    const distancePx = event.clientY - (startY ?? event.clientY);
    setDrag(distancePx);
    if (Math.abs(distancePx) >= PREFETCH_DISTANCE_PX) {
      player.prefetchNeighbor(-Math.sign(distancePx));
    }
  });
  feed.addEventListener("pointerup", endDrag);
  feed.addEventListener("pointercancel", endDrag);
}

function addControlListeners(player: FeedPlayer): void {
  let lastWheelTimeMs = -Infinity;
  feed.addEventListener("wheel", (event) => {
    if (event.deltaY !== 0 && event.timeStamp - lastWheelTimeMs > WHEEL_GESTURE_GAP_MS) {
      player.playNeighbor(Math.sign(event.deltaY));
    }
    lastWheelTimeMs = event.timeStamp;
  });
  addEventListener("keydown", (event) => {
    const direction = KEY_DIRECTIONS.get(event.key);
    if (direction !== undefined && !event.repeat) {
      player.playNeighbor(direction);
    }
  });
  getElement("#previous", HTMLElement).addEventListener("click", () => {
    player.playNeighbor(-1);
  });
  getElement("#next", HTMLElement).addEventListener("click", () => {
    player.playNeighbor(1);
  });
  soundInput.addEventListener("change", player.applySound.bind(player));
}

try {
  const streams = getQueryParameter("streams")?.match(/[^\s,]+/g) ?? [];
  if (streams.length === 0) {
    throw new RangeError("the URL names no streams; expected /feed?streams=NAME,NAME");
  }
  const player = new FeedPlayer(streams);
  addDragListeners(player);
  addControlListeners(player);
} catch (error) {
  setText("#notice", describeError(error));
}
