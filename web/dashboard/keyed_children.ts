/** Keeps one child element per item across refreshes, so hovering and clicking are undisturbed. */
export class KeyedChildren<Item, Child extends Element> {
  private children = new Map<string, Child>();

  constructor(
    private readonly parent: Element,
    private readonly getKey: (item: Item) => string,
    private readonly createChild: (item: Item) => Child,
  ) {}

  updateChildren(items: Item[], updateChild: (child: Child, item: Item) => void): void {
    const staleChildren = this.children;
    this.children = new Map();
    for (const item of items) {
      const key = this.getKey(item);
      const child = staleChildren.get(key) ?? this.parent.appendChild(this.createChild(item));
      staleChildren.delete(key);
      this.children.set(key, child);
      updateChild(child, item);
    }
    for (const child of staleChildren.values()) {
      child.remove();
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
