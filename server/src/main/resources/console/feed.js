// Follows the published windows. It reads the event stream with fetch, because an EventSource cannot send a token.

import { Api, pause } from './api.js';

const RECONNECT_MS = 2000;

/**
 * Calls back with the latest window's number whenever it changes. A hidden tab lets go of its stream: a browser has
 * only six connections to a node, and an analyst has more tabs than that.
 */
export async function followWindows(onWindow) {
  let connection;
  document.addEventListener('visibilitychange', () => connection?.abort());
  while (true) {
    if (document.hidden) {
      await new Promise((resolve) => document.addEventListener('visibilitychange', resolve, { once: true }));
    }
    connection = new AbortController();
    // The health badge reports a node that does not answer, so a broken stream is only opened again.
    await follow(new Api(connection.signal), onWindow).catch(() => {});
    connection.abort();
    await pause(RECONNECT_MS);
  }
}

async function follow(api, onWindow) {
  const reader = (await api.open('v1/events')).body.pipeThrough(new TextDecoderStream()).getReader();
  const { published } = await api.get('v1/status');
  if (published !== null) {
    onWindow(published);
  }
  let unfinished = '';
  for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
    const lines = (unfinished + chunk.value).split('\n');
    unfinished = lines.pop();
    const newest = lines.findLast((line) => line.startsWith('id: '));
    if (newest) {
      onWindow(Number(newest.slice('id: '.length)));
    }
  }
}
