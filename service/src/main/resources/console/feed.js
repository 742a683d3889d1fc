// Reads server-sent events. It uses fetch, because an EventSource cannot send a token.

import { Api, pause } from './api.js';
import { readStatus } from './status.js';

const RECONNECT_MS = 2000;

/** A node sends something every 5 s, so a stream that is silent for this long is dead although it has not broken. */
const MAX_SILENCE_MS = 15_000;

/**
 * Hands the fields of each event to `onEvent` until `signal` aborts. `open(api)` starts the stream, and starts it again
 * after a break. A hidden tab lets go of its stream: a browser has only six connections to a node, and an analyst has
 * more tabs than that.
 */
export async function follow({ open, onEvent, onBreak = () => {}, signal = new AbortController().signal }) {
  let connection;
  let silence;
  function expectMore() {
    clearTimeout(silence);
    silence = setTimeout(() => connection.abort(new Error('This node has fallen silent.')), MAX_SILENCE_MS);
  }
  document.addEventListener('visibilitychange', () => connection?.abort(new Error('Catching up…')), { signal });
  while (!signal.aborted) {
    connection = new AbortController();
    if (document.hidden) {
      await new Promise((resolve) => document.addEventListener('visibilitychange', resolve, { once: true }));
      continue;
    }
    try {
      expectMore();
      for await (const event of eventsOf(await open(new Api(AbortSignal.any([signal, connection.signal]))))) {
        expectMore();
        onEvent(event);
      }
    } catch (error) {
      onBreak(connection.signal.reason ?? error);
    }
    clearTimeout(silence);
    connection.abort();
    await pause(RECONNECT_MS);
  }
}

/** Gives `onNews` the latest window's number whenever the node has said something, which it does every 5 s. */
export function followWindows({ onNews, onBreak }) {
  let latest = -1;
  function hear(window) {
    latest = Number(window ?? latest);
    onNews(latest);
  }
  async function open(api) {
    const stream = await api.open('v1/events');
    hear((await readStatus(api)).published);
    return stream;
  }
  follow({ open, onEvent: ({ id }) => hear(id), onBreak });
}

/** Yields the fields of each event. A stream has no end, so it fails unless its reader leaves first. */
export async function* eventsOf(response) {
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  try {
    let unfinished = '';
    for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
      const events = (unfinished + chunk.value).split('\n\n');
      unfinished = events.pop();
      yield* events.map((event) => Object.fromEntries(event.split('\n').map((line) => line.split(/: (.*)/s))));
    }
    throw new Error('The stream has ended.');
  } finally {
    reader.cancel().catch(() => {});
  }
}
