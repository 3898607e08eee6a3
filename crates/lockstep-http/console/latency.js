// Search latency, from the differences between two readings of a node's histogram.

const BUCKET_PATTERN = /^lockstep_http_request_duration_seconds_bucket(\S+search"\S+) (\d+)/gm;

/**
 * By node, because a load balancer sends each reading to another one.
 * @type {Map<string | null, Map<number, number>>}
 */
const previousCounts = new Map();

/**
 * Returns the bucket bounds that contain each of `quantiles` since the node's last reading.
 * @type {(node: string | null, metrics: string, quantiles: number[]) => (number | undefined)[]}
 */
export function findLatencyBoundsMs(node, metrics, quantiles) {
  /** @type {Map<number, number>} */
  const counts = new Map();
  for (const [, labels, count] of metrics.matchAll(BUCKET_PATTERN)) {
    const boundMs = Number(labels.match(/le="([\d.]+)"/)?.[1] ?? Infinity) * 1000;
    counts.set(boundMs, (counts.get(boundMs) ?? 0) + Number(count));
  }
  const previous = previousCounts.get(node) ?? counts;
  previousCounts.set(node, counts);
  /** @type {(boundMs: number) => number} */
  const countRecent = (boundMs) => (counts.get(boundMs) ?? 0) - (previous.get(boundMs) ?? 0);
  const total = countRecent(Infinity);
  const bounds = [...counts.keys()].filter(Number.isFinite);
  return quantiles.map((quantile) =>
    total > 0
      ? (bounds.find((boundMs) => countRecent(boundMs) >= total * quantile) ?? bounds.at(-1))
      : undefined,
  );
}
