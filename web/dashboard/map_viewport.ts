const MAX_ZOOM_WIDTH = 360;
const MIN_ZOOM_WIDTH = 8;
const ZOOM_PER_WHEEL_PIXEL = 1.002;
/** A press that moves further is a drag, not a click. */
const MAX_CLICK_DISTANCE_PIXELS = 4;

/**
 * Pans and zooms an SVG element whose user unit is one degree. The CSS property `--pixel` holds
 * the size of a screen pixel in user units, so that labels and markers keep their size.
 */
export function enablePanAndZoom(svg: SVGSVGElement, onScaleChange: () => void): void {
  const box = svg.viewBox.baseVal;
  const getPixelSize = () => Math.max(box.width / svg.clientWidth, box.height / svg.clientHeight);
  const updatePixelSize = () => {
    svg.style.setProperty("--pixel", String(getPixelSize()));
    onScaleChange();
  };
  new ResizeObserver(updatePixelSize).observe(svg);

  let dragDistancePixels = 0;
  svg.addEventListener("pointerdown", () => {
    dragDistancePixels = 0;
  });
  svg.addEventListener("click", (event) => {
    if (dragDistancePixels > MAX_CLICK_DISTANCE_PIXELS) {
      event.stopImmediatePropagation();
    }
  });
  svg.addEventListener("pointermove", (event) => {
    if (event.buttons === 1) {
      dragDistancePixels += Math.hypot(event.movementX, event.movementY);
      box.x -= event.movementX * getPixelSize();
      box.y -= event.movementY * getPixelSize();
    }
  });
  svg.addEventListener("wheel", (event) => {
    event.preventDefault();
    const width = box.width * ZOOM_PER_WHEEL_PIXEL ** event.deltaY;
    const scale = Math.min(Math.max(width, MIN_ZOOM_WIDTH), MAX_ZOOM_WIDTH) / box.width;
    const pointer = new DOMPoint(event.clientX, event.clientY).matrixTransform(
      svg.getScreenCTM()?.inverse(),
    );
    box.x = pointer.x - (pointer.x - box.x) * scale;
    box.y = pointer.y - (pointer.y - box.y) * scale;
    box.width *= scale;
    box.height *= scale;
    updatePixelSize();
  });
}
