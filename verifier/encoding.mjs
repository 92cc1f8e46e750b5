// The "Encoding" section of docs/reference/formats.md. Every number is a BigInt, since one may be as large as 2^62 - 1.
import { createHash } from 'node:crypto';

const NUMBER_LIMIT = 1n << 62n;
const UTF8 = new TextDecoder('utf-8', { fatal: true, ignoreBOM: true });

/** Why a proof does not hold. Any other error is a fault of the verifier or of its arguments. */
export class Refusal extends Error {}

export function require(condition, otherwise) {
  if (!condition) throw new Refusal(otherwise);
}

export function utf8(bytes) {
  try {
    return UTF8.decode(bytes);
  } catch {
    throw new Refusal('text is not UTF-8');
  }
}

export class Reader {
  #source;
  #at = 0;

  constructor(source) {
    this.#source = source;
  }

  take(length) {
    require(length <= this.#source.length - this.#at, 'the proof is cut short');
    return this.#source.subarray(this.#at, (this.#at += Number(length)));
  }

  u8() {
    return this.take(1)[0];
  }

  bool() {
    const value = this.u8();
    require(value <= 1, 'a bool is neither 0 nor 1');
    return value === 1;
  }

  number() {
    let value = 0n;
    for (let shift = 0n; shift < 63n; shift += 7n) {
      const byte = this.u8();
      value |= BigInt(byte & 0x7f) << shift;
      if (byte < 0x80) {
        require(byte !== 0 || shift === 0n, 'a number is padded');
        require(value < NUMBER_LIMIT, 'a number is too large');
        return value;
      }
    }
    throw new Refusal('a number is too large');
  }

  shard() {
    return this.number() - 1n;
  }

  bytes() {
    return this.take(this.number());
  }

  string() {
    return utf8(this.bytes());
  }

  i64() {
    return this.take(8).readBigInt64BE();
  }

  list(item, most = NUMBER_LIMIT) {
    const count = this.number();
    require(count <= most, 'a list is too long');
    return this.repeat(count, item);
  }

  repeat(count, item) {
    const items = [];
    for (let left = count; left > 0n; left--) items.push(item(this));
    return items;
  }

  /** Reads a structure and keeps its encoding as `encoded`, to be hashed. */
  withEncoding(structure) {
    const start = this.#at;
    return { ...structure(this), encoded: this.#source.subarray(start, this.#at) };
  }

  static whole(source, structure) {
    const reader = new Reader(source);
    const value = structure(reader);
    require(reader.#at === source.length, 'bytes are left over');
    return value;
  }
}

export function number(value) {
  require(value >= 0n && value < NUMBER_LIMIT, 'a number is out of range');
  const out = [];
  for (; value >= 0x80n; value >>= 7n) out.push(Number(value & 0x7fn) | 0x80);
  return Buffer.from([...out, Number(value)]);
}

export const shard = (value) => number(value + 1n);
export const bool = (value) => Buffer.of(value ? 1 : 0);
export const list = (items) => Buffer.concat([number(BigInt(items.length)), ...items]);
export const bytes = (value) => Buffer.concat([number(BigInt(value.length)), value]);
export const string = (value) => bytes(Buffer.from(value, 'utf8'));

export function H(tag, ...encodings) {
  return createHash('sha256').update(Buffer.concat([string(tag), ...encodings])).digest();
}
