// Plots the history of the overview. The element persists, because a plot owns its canvas.
import { createElement, formatDuration, formatNumber } from './elements.js';
import uPlot from './uplot.js';

const COLORS = ['#2f7ed8', '#d9822b', '#2a9d6f', '#a05cc8'];
const AXIS_STYLE = { stroke: '#808a96', grid: { stroke: '#808a9630', width: 1 }, ticks: { show: false } };
const HEIGHT = 150;
const MIN_SPAN_SECONDS = 60;
/** Exceeds the interval between the collections of 2,000 nodes. */
const MAX_SAMPLE_INTERVAL_MS = 30_000;
const formatCompact = new Intl.NumberFormat('en-US', { notation: 'compact', maximumFractionDigits: 1 }).format;
const container = createElement('aside', { className: 'wide charts' });

/**
 * Returns the function that shows a history.
 * @param {string} title @param {Record<string, (sample: any) => number | null>} series
 * @param {(value: number) => string} formatValue
 */
function addChart(title, series, formatValue, formatTick = formatValue) {
  const section = createElement('section', {}, createElement('h2', {}, title));
  container.append(section);
  const options = {
    width: 300,
    height: HEIGHT,
    cursor: { y: false, drag: { x: false } },
    scales: {
      x: { range: (_plot, min, max) => (max === null ? [null, null] : [Math.min(min, max - MIN_SPAN_SECONDS), max]) },
      y: { range: (_plot, _min, max) => [0, 1.1 * max || 1] },
    },
    axes: [
      {
        ...AXIS_STYLE,
        size: 24,
        space: 80,
        values: (_plot, times) => times.map((time) => new Date(1000 * time).toLocaleTimeString('en-GB')),
      },
      { ...AXIS_STYLE, size: 60, values: (_plot, values) => values.map(formatTick) },
    ],
    series: [
      {},
      ...Object.keys(series).map((label, index) => ({
        label,
        stroke: COLORS[index],
        width: 1.5,
        points: { show: false },
        value: (plot, value, seriesIndex, sampleIndex) => {
          const shownValue = sampleIndex === null ? plot.data[seriesIndex]?.at(-1) : value;
          return typeof shownValue === 'number' ? formatValue(shownValue) : '–';
        },
      })),
    ],
  };
  const plot = new uPlot(options, [], section);
  new ResizeObserver(([{ contentRect }]) => plot.setSize({ width: contentRect.width || 300, height: HEIGHT })).observe(
    section,
  );
  return (/** @type {any[]} */ samples) => plot.setData(buildColumns(samples, Object.values(series)));
}

/**
 * Returns the times and each series' values. A null interrupts the lines where nothing was collected.
 * @param {any[]} samples @param {((sample: any) => number | null)[]} valueGetters
 */
export function buildColumns(samples, valueGetters) {
  const rows = samples.flatMap((sample, index) =>
    index > 0 && sample.timeMs - samples[index - 1].timeMs > MAX_SAMPLE_INTERVAL_MS
      ? [{ timeMs: sample.timeMs - 1000, isGap: true }, sample]
      : [sample],
  );
  return [
    rows.map((row) => row.timeMs / 1000),
    ...valueGetters.map((getValue) => rows.map((row) => (row.isGap ? null : getValue(row)))),
  ];
}

/** @param {string} stage */
const selectStage = (stage) => (/** @type {any} */ sample) => sample.p99Ms[stage] ?? null;

/** A figure that lacks a shard is not plotted. @param {string} field */
const selectTotal = (field) => (/** @type {any} */ sample) => (sample.partial ? null : (sample[field] ?? null));

const chartUpdaters = [
  addChart(
    'Rate',
    { 'Messages/s': selectTotal('messagesPerSecond'), 'Handler runs/s': selectTotal('runsPerSecond') },
    formatNumber,
    formatCompact,
  ),
  addChart(
    'Latency by stage, p99',
    {
      Batching: selectStage('entry_batching'),
      Replication: selectStage('replication'),
      'Handler wait': selectStage('handler_wait'),
      'Handler run': selectStage('handler_run'),
    },
    formatDuration,
  ),
  addChart('Oldest unhandled message', { Age: selectTotal('oldestUnhandledAgeMs') }, formatDuration),
];

/** @param {any[]} samples */
export function renderCharts(samples) {
  for (const updateChart of chartUpdaters) updateChart(samples);
  return container;
}
