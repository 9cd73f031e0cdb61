function isOverlapping(first: DOMRect, second: DOMRect): boolean {
  return (
    first.left < second.right &&
    second.left < first.right &&
    first.top < second.bottom &&
    second.top < first.bottom
  );
}

/** Hides each label of `parent` that would overlap a later one, which is drawn above it. */
export function hideOverlappingLabels(parent: Element): void {
  const labels = [...parent.querySelectorAll("text")].reverse();
  const boxes = labels.map((label) => [label, label.getBoundingClientRect()] as const);
  const shownBoxes: DOMRect[] = [];
  for (const [label, box] of boxes) {
    const isHidden = shownBoxes.some((shownBox) => isOverlapping(box, shownBox));
    label.classList.toggle("overlapped", isHidden);
    if (!isHidden) {
      shownBoxes.push(box);
    }
  }
}
