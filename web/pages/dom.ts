/** Returns the first match of `selector`, which the page's markup guarantees to be a `type`. */
export function getElement<Type extends Element>(
  selector: string,
  type: new () => Type,
  root: ParentNode = document,
): Type {
  const element = root.querySelector(selector);
  if (!(element instanceof type)) {
    throw new TypeError(`selector ${selector} matches no ${type.name}`);
  }
  return element;
}

/** Skips an unchanged `text`: screen readers announce every write to a status or an alert. */
export function setText(selector: string, text: string, root: ParentNode = document): void {
  const element = getElement(selector, Element, root);
  if (element.textContent !== text) {
    element.textContent = text;
  }
}

/** Returns a copy of the first element of the template `selector`. */
export function cloneTemplate(selector: string): HTMLElement {
  const template = getElement(selector, HTMLTemplateElement);
  return getElement("*", HTMLElement, document.importNode(template.content, true));
}

/** Of the edge that served this script, with the path under which a proxy serves that edge. */
export const PAGE_EDGE_URL = new URL("..", import.meta.url).href.slice(0, -1);

export function formatPublishUrl(stream: string): string {
  return `${PAGE_EDGE_URL}/live/${encodeURIComponent(stream)}/publish`;
}

/** The path /live/NAME.flv is the HTTP-FLV of NAME, so such a `stream` needs the longer form. */
export function formatWatchUrl(stream: string, edgeUrl = PAGE_EDGE_URL): string {
  return `${edgeUrl}/live/${encodeURIComponent(stream)}${stream.endsWith(".flv") ? "/watch" : ""}`;
}

/** Returns the stream name of a page at /live/STREAM or below. */
export function getPageStream(): string {
  const rootPath = new URL(`${PAGE_EDGE_URL}/`).pathname;
  const segment = location.pathname.slice(rootPath.length).split("/")[1] ?? "";
  // Unlike `decodeURIComponent`, this accepts a malformed escape, so the edge can name the error.
  return new URLSearchParams(`name=${segment.replaceAll("&", "%26")}`).get("name") ?? "";
}

export function getQueryParameter(name: string): string | undefined {
  return new URLSearchParams(location.search).get(name) ?? undefined;
}

/** Changes the page's URL without loading it. An empty `value` removes the parameter. */
export function setQueryParameter(name: string, value: string): void {
  const url = new URL(location.href);
  if (value) {
    url.searchParams.set(name, value);
  } else {
    url.searchParams.delete(name);
  }
  history.replaceState(null, "", url);
}

export function describeError(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}
