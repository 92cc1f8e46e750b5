#!/usr/bin/env node
// Checks Hawser receipts and exports with nothing but Node.js 20. It follows docs/reference/formats.md and shares no code with Hawser.
import { closeSync, openSync, readFileSync, readSync } from 'node:fs';
import { parseArgs } from 'node:util';
import { Refusal, require } from './encoding.mjs';
import { EXPORT_START, verifyExport } from './export.mjs';
import { verifyReceipt } from './receipt.mjs';
import { Root } from './root.mjs';

const USAGE = `Usage: node verify.mjs [--challenge TEXT] ROOT FILE...
Each FILE is a receipt or an export. With --challenge, it must be an export that was made with that text.
ROOT is the cluster's trust.root, its ca.pem or a profile, which know of retired keys; or its genesis or id, which do not.
Exits with 0 if every file holds, 1 if one does not, and 2 if it could not check.`;

const quoted = JSON.stringify;

function readUpTo(file, length) {
  const buffer = Buffer.allocUnsafe(length);
  let filled = 0;
  for (let got = 1; got > 0 && filled < length; filled += got) got = readSync(file, buffer, filled, length - filled);
  return buffer.subarray(0, filled);
}

function describeReceipt({ id, version, tenant, stream, index, shard }) {
  return `event ${quoted(id)} is version ${version} of ${quoted(`${tenant}/${stream}`)}, entry ${index} of shard ${shard}`;
}

function describeExport({ tenant, events, removedEvents, claims, challenge, asOf }) {
  const through = `through ${claims.map(({ shard, position }) => `entry ${position.index} of shard ${shard}`).join(', ')}`;
  return challenge === undefined
    ? `${events} events of ${quoted(tenant)}, unaltered, ${through}; format 1 cannot show that no shard ends early`
    : `all ${events} events of ${quoted(tenant)}, with none altered or missing, as of ${new Date(Number(asOf)).toJSON()}, `
      + `when the cluster saw the challenge ${quoted(challenge)}; ${through}`
      + (removedEvents ? `; committed removals account for ${removedEvents} more, erased or expired` : '');
}

function finding(file, root, challenge) {
  const start = readUpTo(file, 16);
  if (!start.toString('latin1').startsWith(EXPORT_START)) {
    require(challenge === undefined, 'it is not an export, so it answers no challenge');
    return describeReceipt(verifyReceipt(Buffer.concat([start, readFileSync(file)]), root));
  }
  const found = verifyExport(start, (length) => readUpTo(file, length), root);
  require(challenge === undefined || challenge === found.challenge, 'it does not answer that challenge');
  return describeExport(found);
}

function check(path, root, challenge) {
  const file = openSync(path);
  try {
    console.log(`${path}: verified: ${finding(file, root, challenge)}; ${root.describe()}`);
    return true;
  } catch (error) {
    if (!(error instanceof Refusal)) throw error;
    console.log(`${path}: refused: ${error.message}`);
    return false;
  } finally {
    closeSync(file);
  }
}

try {
  const { values, positionals: [rootArgument, ...paths] } = parseArgs({
    options: { challenge: { type: 'string' }, help: { type: 'boolean' } }, allowPositionals: true,
  });
  if (paths.length === 0) throw new Error(USAGE);
  const root = new Root(rootArgument);
  process.exitCode = paths.map((path) => check(path, root, values.challenge)).includes(false) ? 1 : 0;
} catch (error) {
  console.error(error.message);
  process.exitCode = 2;
}
