// Reads server-sent events. It uses fetch, because an EventSource cannot send a token.

import { Api, pause } from './api.js';

const RECONNECT_MS = 2000;

/**
 * Hands the fields of each event to `onEvent` until `signal` aborts. `open(api, lastId)` starts the stream, and starts
 * it again after a break. A hidden tab lets go of its stream: a browser has only six connections to a node, and an
 * analyst has more tabs than that.
 */
export async function follow({ open, onEvent, onBreak = () => {}, signal = new AbortController().signal }) {
  let connection;
  let lastId;
  document.addEventListener('visibilitychange', () => connection?.abort(), { signal });
  while (!signal.aborted) {
    connection = new AbortController();
    if (document.hidden) {
      await new Promise((resolve) => document.addEventListener('visibilitychange', resolve, { once: true }));
      continue;
    }
    try {
      for await (const event of eventsOf(await open(new Api(AbortSignal.any([signal, connection.signal])), lastId))) {
        lastId = event.id ?? lastId;
        onEvent(event);
      }
    } catch (error) {
      onBreak(error);
    }
    connection.abort();
    await pause(RECONNECT_MS);
  }
}

/** Calls back with the latest window's number whenever it changes. The health badge reports a broken connection. */
export function followWindows(onWindow) {
  async function open(api) {
    const stream = await api.open('v1/events');
    onWindow((await api.get('v1/status')).published ?? -1);
    return stream;
  }
  follow({ open, onEvent: ({ id }) => id !== undefined && onWindow(Number(id)) });
}

async function* eventsOf(response) {
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let unfinished = '';
  for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
    const events = (unfinished + chunk.value).split('\n\n');
    unfinished = events.pop();
    yield* events.map((event) => Object.fromEntries(event.split('\n').map((line) => line.split(/: (.*)/s))));
  }
}
