"""Draws grouped horizontal bars with their ranges as SVG."""

import html
import statistics

LABEL_WIDTH = 170
BAR_WIDTH = 480
ROW_HEIGHT = 22


def render_bar_chart(title: str, groups: dict[str, dict[str, list[float]]]) -> str:
    """`groups` maps a heading to the samples of each bar; a group's first bar is highlighted."""
    scale = BAR_WIDTH / max(max(samples) for bars in groups.values() for samples in bars.values())
    y = ROW_HEIGHT
    elements = [f'<text x="10" y="{y}" font-size="16">{html.escape(title)}</text>']
    for heading, bars in groups.items():
        y += ROW_HEIGHT + 10
        elements.append(f'<text x="10" y="{y}" font-weight="bold">{html.escape(heading)}</text>')
        for index, (label, samples) in enumerate(bars.items()):
            y += ROW_HEIGHT
            median = statistics.median(samples)
            low, high = (LABEL_WIDTH + value * scale for value in (min(samples), max(samples)))
            elements += [
                f'<text x="20" y="{y}">{html.escape(label)}</text>',
                f'<rect x="{LABEL_WIDTH}" y="{y - 13}" width="{median * scale:.0f}" height="17"'
                f' fill="{"#aab2bd" if index else "#3b8bd9"}"/>',
                f'<path d="M{low:.0f} {y - 9}v9m0 -4.5H{high:.0f}m0 -4.5v9" stroke="#222"/>',
                f'<text x="{high + 6:.0f}" y="{y}">{median:,.0f}</text>',
            ]
    return (
        f'<svg xmlns="http://www.w3.org/2000/svg" width="{LABEL_WIDTH + BAR_WIDTH + 70}"'
        f' height="{y + ROW_HEIGHT}" font-family="sans-serif" font-size="13">\n'
        '<rect width="100%" height="100%" fill="white"/>\n' + "\n".join(elements) + "\n</svg>\n"
    )
