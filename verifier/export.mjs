// The "Exports" section of docs/reference/formats.md. A file is read part by part, so its size does not matter.
import { H, Reader, number, require } from './encoding.mjs';
import { Grounds } from './grounds.mjs';
import { bodyDigest, eventDigest, exportHead, page as readPage, sectionsDigest } from './structures.mjs';

export const EXPORT_START = 'hawser-export-';
const MAX_PART_BYTES = 1 << 24;

/**
 * Returns what the export shows, or throws a Refusal. `read(n)` gives the next n bytes after the first line,
 * or fewer at the file's end. `challenge` and `asOf` are undefined for format 1, which is not known to be complete.
 */
export function verifyExport(firstLine, read, root) {
  const format = /^hawser-export-([124])\n$/.exec(firstLine.toString('latin1'))?.[1];
  require(format, 'it is not an export of format 1, 2 or 4');
  const head = Reader.whole(part(read, 'its head'), (r) => exportHead(r, format !== '1'));
  const grounds = new Grounds(head.grounds, root);
  head.checkpoints.forEach((checkpoint) => grounds.requireCheckpoint(checkpoint));

  const { tenant, first, width, shardCount } = grounds.attestation;
  const claims = head.checkpoints.map(({ claim }) => claim);
  require(width > 0n && shardCount > 0n && BigInt(claims.length) === width
    && claims.every((claim, i) => claim.shard === (first + BigInt(i)) % shardCount),
  "it does not cover exactly the tenant's shards");
  if (head.ends) {
    require(head.ends.length === claims.length, 'it does not have ends for each shard');
    claims.forEach((claim, i) => grounds.requireEnds(claim, head.challenge, head.ends[i]));
  }

  const counts = { events: 0, removedEvents: 0 };
  claims.forEach((claim, i) => verifyShard(read, grounds, claim, head.ends?.[i] ?? [], counts));
  require(read(1).length === 0, "there is more after the last checkpoint's entry");
  const asOf = head.ends?.flat().map((end) => end.timeMillis).reduce((a, b) => (a < b ? a : b));
  return { tenant, ...counts, claims, challenge: head.challenge, asOf };
}

function part(read, what) {
  const prefix = read(4);
  require(prefix.length === 4, `${what}: missing`);
  const length = prefix.readUInt32BE();
  require(length <= MAX_PART_BYTES, `${what}: damaged: impossible length`);
  const bytes = read(length);
  require(bytes.length === length, `${what}: missing`);
  return bytes;
}

/** Follows one shard's chain up to its claim, and adds the tenant's events in it to `counts`. */
function verifyShard(read, grounds, claim, ends, counts) {
  const { tenant, tenantId } = grounds.attestation;
  const signed = [claim, ...ends].map(({ position }) => position);
  const at = (index) => `shard ${claim.shard}, entry ${index}`;
  const requireAsSigned = ({ term, index, hash }) => require(
    signed.every((each) => each.index !== index || (each.term === term && each.hash.equals(hash))),
    `${at(index)}: altered, or the end of a rewritten chain`);

  let last = { term: 0n, index: 0n, hash: grounds.origin(claim.shard) };
  const missing = { keyed: new Map(), bare: new Map() };
  requireAsSigned(last);
  while (last.index < claim.position.index) {
    for (const item of Reader.whole(part(read, at(last.index + 1n)), readPage)) {
      const { term, index, batches, ruling } = item;
      require(item.shard === claim.shard && index === last.index + 1n && index <= claim.position.index,
        `${at(last.index + 1n)}: missing or out of order`);
      require(item.previous.equals(last.hash), `${at(last.index || 1n)}: altered`);
      const ownerTag = H('hw1.owner', tenantId, number(index));
      if (batches) {
        require(batches[0].tenantId.equals(tenantId) && batches[0].tenant === tenant, `${at(index)}: it is not this tenant's`);
        for (const { stream, stub, events } of batches) {
          counts[stub ? 'removedEvents' : 'events'] += events.length;
          if (stub) missing[stub.keyed ? 'keyed' : 'bare'].set(stream, index);
        }
      } else if (ruling) {
        require(ruling.tenantId.equals(tenantId), `${at(index)}: it is not this tenant's`);
        if (ruling.removal) cover(missing, ruling.removal);
      } else {
        require(!item.ownerTag.equals(ownerTag), `${at(index)}: it is this tenant's, and its events are withheld`);
      }
      const header = batches || ruling ? { ...item, ownerTag, bodyDigest: entryDigest(item) } : item;
      last = { term, index, hash: grounds.entryHash(header) };
      requireAsSigned(last);
    }
  }
  const [withheld] = [...missing.keyed.values(), ...missing.bare.values()].sort((a, b) => Number(a - b));
  require(withheld === undefined, `${at(withheld)}: its events are withheld, and no removal covers them`);
}

/** `missing` has, for each stream, the last entry with a stub that no removal has covered. */
function cover(missing, { scope, name, through }) {
  if (scope === 'stream') {
    missing.keyed.delete(name);
    missing.bare.delete(name);
  } else if (scope === 'prefix') {
    for (const [stream, index] of missing.keyed) {
      if (stream.startsWith(name) && !stream.startsWith('$hawser/') && index <= through) missing.keyed.delete(stream);
    }
  }
}

const digestOf = (batch) => bodyDigest(batch, batch.events.map(({ digest, encoded }) => digest ?? eventDigest(batch, encoded)));

function entryDigest({ atomic, batches, ruling }) {
  if (ruling) return H('hw4.ruling', Buffer.of(ruling.kind), ruling.encoded);
  return batches.length === 1 ? digestOf(batches[0]) : sectionsDigest(atomic, batches.map(digestOf));
}
