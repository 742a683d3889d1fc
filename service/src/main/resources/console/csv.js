// Saves rows as CSV for a spreadsheet.

import { html } from './dom.js';
import { button } from './widgets.js';

/** What Excel and LibreOffice hold under a header row. */
export const MAX_ROWS = 1_048_575;

/** Without it, Excel reads the file in the system's legacy encoding. */
const BYTE_ORDER_MARK = '\uFEFF';

const DOWNLOAD_START_MS = 60_000;

/** A button that saves what `readRows` resolves to: arrays of strings, numbers, booleans and dates. A `fileName` that is a function is asked after that. */
export function exportButton(fileName, header, readRows) {
  return button('Export CSV', async () => {
    const lines = (await readRows()).map((row) => `${row.map(cell).join(',')}\r\n`);
    const file = new Blob([BYTE_ORDER_MARK, `${header.join(',')}\r\n`, lines.join('')], { type: 'text/csv' });
    const url = URL.createObjectURL(file);
    html('a', { href: url, download: `${typeof fileName === 'function' ? fileName() : fileName}.csv` }).click();
    setTimeout(() => URL.revokeObjectURL(url), DOWNLOAD_START_MS);
  });
}

/**
 * Quotes do not stop a spreadsheet from reading 007 as 7 or =A1 as a formula, but an apostrophe does. Every text gets
 * one, because what looks like a number or a date depends on the reader's locale.
 */
function cell(value) {
  if (typeof value === 'string') {
    return value === '' ? '' : `"'${value.replaceAll('"', '""')}"`;
  }
  return value instanceof Date ? (value.toJSON() ?? '') : String(value);
}
