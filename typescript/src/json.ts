/** Users' data to and from JSON, without the changes that JSON.stringify and JSON.parse make silently. */
import { randomUUID } from 'node:crypto';
import { isDate } from 'node:util/types';
import { text } from './checks.js';
import { badRequest, messageOf } from './errors.js';

/** Node 20 cannot pass a number's digits through JSON's functions, so they travel in a string that starts with this. */
const MARK = `raw-${randomUUID()}:`;
const MARKED = new RegExp(`"${MARK}(\\d+)"`, 'g');
const MAY_HAVE_BIG_INTEGER = /(?:^|[\s:,[])-?\d{16}/;
const STRING_OR_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;
/** Deeper data may be a cycle, which JSON.stringify explains. */
const DEEPEST_WALK = 32;
const INTEGER = /^-?\d+$/;

/** One JSON value that is stored exactly as it is written here, such as `new RawJson('12.50')`. */
export class RawJson {
  constructor(readonly json: string) {
    try {
      JSON.parse(text('it', json));
    } catch (error) {
      throw badRequest(`RawJson takes one JSON value: ${messageOf(error)}`);
    }
    Object.freeze(this);
  }
}

export function stringify(what: string, value: unknown): string {
  const exact: string[] = [];
  try {
    if (isPlain(value, 0)) return JSON.stringify(value);
    if (value === undefined) throw new TypeError('it is undefined');
    const json = JSON.stringify(value, function (this: Record<string, unknown>, key, each: unknown) {
      const written = exactly(each, this[key], Array.isArray(this));
      return written === undefined ? each : `${MARK}${exact.push(written) - 1}`;
    });
    return exact.length === 0 ? json : json.replace(MARKED, (_, place: string) => String(exact[Number(place)]));
  } catch (error) {
    throw badRequest(`${what} cannot be stored as JSON: ${messageOf(error)}`);
  }
}

/** Most data needs no replacer, which would cost more than this walk. */
function isPlain(value: unknown, depth: number): boolean {
  if (typeof value === 'string' || typeof value === 'boolean' || value === null) return true;
  if (typeof value === 'number') return Math.abs(value) <= Number.MAX_SAFE_INTEGER && !Object.is(value, -0);
  if (typeof value !== 'object' || depth > DEEPEST_WALK || 'toJSON' in value) return false;
  if (Array.isArray(value)) return value.findIndex((each) => !isPlain(each, depth + 1)) < 0;
  if (Object.getPrototypeOf(value) !== Object.prototype) return false;
  for (const key in value) if (!isPlain((value as Record<string, unknown>)[key], depth + 1)) return false;
  return true;
}

/** The text of a value that JSON.stringify would change, or undefined. `original` is the value before its `toJSON`. */
function exactly(value: unknown, original: unknown, inArray: boolean): string | undefined {
  // Some programs give every bigint a `toJSON`.
  if (typeof original === 'bigint') return original.toString();
  switch (typeof value) {
    case 'string':
    case 'boolean':
      return undefined;
    case 'bigint':
      return value.toString();
    case 'number':
      if (!Number.isFinite(value)) throw new TypeError(`it holds ${value}`);
      if (Object.is(value, -0)) return '-0';
      // Written in digits, it would come back as a bigint.
      return Math.abs(value) > Number.MAX_SAFE_INTEGER ? value.toExponential() : undefined;
    case 'undefined':
      if (inArray || original !== undefined) throw new TypeError('it holds undefined in place of a value');
      return undefined;
    case 'object': {
      if (value instanceof RawJson) return value.json;
      if (value === null && isDate(original)) throw new TypeError('it holds an invalid Date');
      const kind = Object.prototype.toString.call(ArrayBuffer.isView(original) ? original : value);
      if (value === null || kind === '[object Object]' || kind === '[object Array]') return undefined;
      throw new TypeError(`it holds an ${kind}`);
    }
    default:
      throw new TypeError(`it holds a ${typeof value}`);
  }
}

/** As JSON.parse, but an integer that a number cannot hold becomes a bigint. */
export function parse(json: string): unknown {
  if (!MAY_HAVE_BIG_INTEGER.test(json)) return JSON.parse(json);
  const marked = json.replace(STRING_OR_NUMBER, (token) =>
    INTEGER.test(token) && !Number.isSafeInteger(Number(token)) ? `"${MARK}${token}"` : token,
  );
  return JSON.parse(marked, (_, value: unknown) =>
    typeof value === 'string' && value.startsWith(MARK) ? BigInt(value.slice(MARK.length)) : value,
  );
}
