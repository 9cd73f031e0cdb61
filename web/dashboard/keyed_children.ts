/** True if the user is aiming at a control in `element`, so that none of them may move. */
export function isTargeted(element: Element): boolean {
  return element.matches(":hover, :has(:focus-visible)");
}

/** Keeps one child element per item across refreshes, so hovering and clicking are undisturbed. */
export class KeyedChildren<Item, Child extends Element> {
  private children = new Map<string, Child>();

  constructor(
    private readonly parent: Element,
    private readonly getKey: (item: Item) => string,
    private readonly createChild: (item: Item) => Child,
  ) {}

  /** With `retainChild`, each child whose item is absent stays in its position and is passed to it. */
  updateChildren(
    items: Item[],
    updateChild: (child: Child, item: Item) => void,
    retainChild?: (child: Child) => void,
  ): void {
    const staleChildren = this.children;
    this.children = new Map();
    for (const item of items) {
      const key = this.getKey(item);
      const child = staleChildren.get(key) ?? this.parent.appendChild(this.createChild(item));
      staleChildren.delete(key);
      this.children.set(key, child);
      updateChild(child, item);
    }
    for (const [key, child] of staleChildren) {
      if (retainChild) {
        this.children.set(key, child);
        retainChild(child);
      } else {
        child.remove();
      }
    }
  }

  /** Puts the children into the order of the last update's items. */
  sortChildren(): void {
    for (const [index, child] of [...this.children.values()].entries()) {
      const current = this.parent.children[index] ?? null;
      if (current !== child) {
        this.parent.insertBefore(child, current);
      }
    }
  }
}
