// Spells numbers and times. Times are UTC, so that a shared link reads the same everywhere.

const COUNT = new Intl.NumberFormat('en');

export function count(number) {
  return COUNT.format(number);
}

export function plural(number, noun) {
  return `${count(number)} ${noun}${number === 1 ? '' : 's'}`;
}

export function distance(links) {
  return links === 0 ? 'Itself' : plural(links, 'link');
}

/** A time that no calendar reaches stays a number. */
export function time(millis) {
  return new Date(millis).toJSON()?.replace('T', ' ').replace(/(\.000)?Z$/, '') ?? String(millis);
}

/** Reads a time as the page or an export writes it. The seconds, or the whole time of day, may be left out. */
export function parseTime(text) {
  const [, day, clock = '00:00'] = text.trim().match(/^(\d{4}-\d\d-\d\d)(?:[ T]([\d:.]+))? ?(?:Z|UTC)?$/i) ?? [];
  const millis = Date.parse(`${day}T${clock}Z`);
  if (!(millis >= 0) || !time(millis).startsWith(day)) {
    throw new Error('Write a time in UTC, such as 2026-03-05 14:30.');
  }
  return millis;
}

export function duration(millis) {
  return scaled(millis, [['d', 86_400_000], ['h', 3_600_000], ['min', 60_000], ['s', 1000], ['ms', 1]]);
}

/** Spells a duration that is counted in whole seconds, such as 48 s or 2 min 5 s. */
export function seconds(millis) {
  const whole = Math.floor(millis / 1000);
  if (whole >= 3600) {
    return duration(millis);
  }
  return whole < 60 ? `${whole} s` : `${Math.floor(whole / 60)} min ${whole % 60} s`;
}

export function bytes(number) {
  return scaled(number, [['GiB', 2 ** 30], ['MiB', 2 ** 20], ['KiB', 2 ** 10], ['B', 1]]);
}

function scaled(number, units) {
  const [name, size] = units.find(([, unit]) => number >= unit) ?? units.at(-1);
  return `${count(Math.round((10 * number) / size) / 10)} ${name}`;
}
