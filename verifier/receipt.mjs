// The "Receipts" section of docs/reference/formats.md.
import { H, Reader, Refusal, bytes, number, require, string, utf8 } from './encoding.mjs';
import { Grounds } from './grounds.mjs';
import { bodyDigest as digestOf, eventDigest, proof as readProof, sectionsDigest } from './structures.mjs';

const FIELD_TYPES = new Map(Object.entries({
  format: 'string', tenant: 'string', stream: 'string', version: 'bigint', time_ms: 'bigint', id: 'string',
  type: 'string', json: 'boolean', data_text: 'string', data_base64: 'string', proof: 'string',
  metadata_text: 'string', metadata_base64: 'string', occurred_at: 'string',
}));
const FORMATS = new Map([['hawser-receipt-1', 1], ['hawser-receipt-2', 2], ['hawser-receipt-4', 4]]);
const YEAR_0 = Date.parse('0000-01-01T00:00:00Z');
const JSON_TOKEN = /"[^"\\]*(?:\\.[^"\\]*)*"|[^\s:,"{}]+/g;

/** Returns the event and where it was committed, or throws a Refusal. */
export function verifyReceipt(file, root) {
  const receipt = readFields(utf8(file).replace(/^\uFEFF/, ''));
  const format = FORMATS.get(receipt.format);
  const proof = Reader.whole(base64(receipt.proof), (r) => readProof(r, format));
  const grounds = new Grounds(proof.grounds, root);
  grounds.requireCheckpoint(proof.checkpoint);

  const { tenant, stream, version, id, type, json } = receipt;
  const { attestation } = grounds;
  const { shard, position: { term, index, hash } } = proof.checkpoint.claim;
  require(tenant === attestation.tenant, 'the proof is for another tenant');
  require(shard === shardOf(stream, attestation), "the checkpoint is not of the stream's shard");

  const data = bytesOf(receipt, 'data');
  const metadata = bytesOf(receipt, 'metadata');
  require(data, 'it needs one of data_text and data_base64');
  require(!metadata || (format > 1 && metadata.length > 0), 'its metadata is empty, or in a receipt of format 1');
  const { occurred_at: occurredAt } = receipt;
  const time = occurredAt === undefined ? [] : timeOf(occurredAt);
  require(format === 4 || time.length === 0, 'occurred_at is only in a receipt of format 4');
  const event1 = [string(id), string(type), Buffer.of((json ? 1 : 0) | (time.length > 0 ? 2 : 0)), bytes(data)];
  const event = Buffer.concat(format === 1 ? event1 : [proof.salt, ...event1, bytes(metadata ?? Buffer.of()), ...time]);
  const firstVersion = version - BigInt(proof.before.length);
  require(firstVersion >= 1n, 'the version is too low');
  const batch = {
    format, firstVersion, timeMillis: receipt.time_ms, tenantId: attestation.tenantId, tenant, stream, salt: proof.salt,
  };
  const section = digestOf(batch, [...proof.before, eventDigest(batch, event), ...proof.after]);
  const { siblings } = proof;
  const bodyDigest = siblings ? sectionsDigest(siblings.atomic, [...siblings.before, section, ...siblings.after]) : section;
  const ownerTag = H('hw1.owner', attestation.tenantId, number(index));
  require(hash.equals(grounds.entryHash({ shard, term, index, previous: proof.previous, ownerTag, bodyDigest })),
    'the event is not the one that was committed');
  return { tenant, stream, version, id, type, json, data, metadata, occurredAt, shard, index };
}

/** The encodings of a time's seconds and nanoseconds. */
function timeOf(text) {
  const [, whole, fraction = ''] = /^(\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d)(?:\.((?:\d{3}){1,3}))?Z$/.exec(text) ?? [];
  const date = new Date(`${whole}Z`);
  require(date.toJSON() === `${whole}.000Z` && !fraction.endsWith('000'), 'occurred_at is not a time as Hawser writes it');
  return [number(BigInt((date - YEAR_0) / 1000)), number(BigInt(fraction.padEnd(9, '0')))];
}

/** JSON.parse checks the syntax, but it hides a repeated field and rounds large integers, so values come from tokens. */
function readFields(text) {
  let parsed;
  try {
    parsed = JSON.parse(text);
  } catch {
    throw new Refusal('it is not JSON');
  }
  require(FORMATS.has(parsed?.format), 'it is not a receipt of format 1, 2 or 4');
  require(Object.values(parsed).every((value) => typeof value !== 'object'), 'a field has the wrong type');
  const tokens = text.match(JSON_TOKEN);
  const fields = {};
  for (let i = 0; i < tokens.length; i += 2) {
    const name = JSON.parse(tokens[i]);
    require(FIELD_TYPES.has(name) && !(name in fields), `the field ${tokens[i]} is unknown or repeated`);
    const token = tokens[i + 1];
    require(!token.startsWith('['), `the field ${name} has the wrong type`);
    const value = /^\d+$/.test(token) ? BigInt(token) : JSON.parse(token);
    require(typeof value === FIELD_TYPES.get(name), `the field ${name} has the wrong type`);
    require(typeof value !== 'string' || value.isWellFormed(), `the field ${name} holds half a surrogate pair`);
    fields[name] = value;
  }
  require([...FIELD_TYPES.keys()].every((name) => name in fields || /_(text|base64|at)$/.test(name)), 'a field is missing');
  return fields;
}

/** The bytes that a receipt gives as text or in Base64, or undefined if it has neither field. */
function bytesOf(receipt, name) {
  const { [`${name}_text`]: text, [`${name}_base64`]: encoded } = receipt;
  if (encoded === undefined) return text === undefined ? undefined : Buffer.from(text);
  require(text === undefined, `it has both ${name}_text and ${name}_base64`);
  return base64(encoded);
}

function base64(text) {
  const decoded = Buffer.from(text, 'base64');
  require(decoded.toString('base64') === text, 'a field is not standard Base64');
  return decoded;
}

function shardOf(stream, { first, keyDelimiter, width, shardCount }) {
  require(width > 0n && shardCount > 0n, 'the tenant has no shards');
  const key = keyDelimiter ? stream.split(keyDelimiter)[0] : stream;
  const spread = BigInt.asUintN(64, crc32c(Buffer.from(key)) * 0x9e3779b97f4a7c15n) >> 32n;
  return (first + (spread % width)) % shardCount;
}

function crc32c(data) {
  let crc = ~0;
  for (const byte of data) {
    crc ^= byte;
    for (let bit = 0; bit < 8; bit++) crc = (crc >>> 1) ^ (crc & 1 ? 0x82f63b78 : 0);
  }
  return BigInt(~crc >>> 0);
}
