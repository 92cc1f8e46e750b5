#!/usr/bin/env node
// Checks Hawser receipts with nothing but Node.js 20. It was written from docs/formats.md and shares no code with Hawser.
import { X509Certificate } from 'node:crypto';
import { readFileSync } from 'node:fs';
import { H, Refusal } from './encoding.mjs';
import { verifyReceipt } from './receipt.mjs';

const USAGE = `Usage: node verify.mjs ROOT RECEIPT...
ROOT is the cluster's id (64 hex digits), its ca.pem or its genesis.
Exits with 0 if every receipt holds, 1 if one does not, and 2 if it could not check.`;

function trustRoot(argument) {
  if (/^[0-9a-f]{64}$/i.test(argument)) return { cluster: Buffer.from(argument, 'hex') };
  const file = readFileSync(argument);
  if (file[0] === 1) return { cluster: H('hw1.genesis', file) };
  const certificates = file.toString().match(/-----BEGIN CERTIFICATE-----[^-]+-----END CERTIFICATE-----/g) ?? [];
  const first = certificates
    .map((pem) => new X509Certificate(pem).toLegacyObject().subject)
    .find((subject) => subject.CN === 'Hawser authority 0');
  if (!first) throw new Error(`${argument} is neither a genesis nor a ca.pem with "Hawser authority 0".\n${USAGE}`);
  return { authority: Buffer.from(first.OU, 'hex') };
}

function check(path, root) {
  try {
    const { id, version, tenant, stream, index, shard } = verifyReceipt(readFileSync(path), root);
    const [event, name] = [id, `${tenant}/${stream}`].map((text) => JSON.stringify(text));
    console.log(`${path}: verified: event ${event} is version ${version} of ${name}, entry ${index} of shard ${shard}`);
    return true;
  } catch (error) {
    if (!(error instanceof Refusal)) throw error;
    console.log(`${path}: refused: ${error.message}`);
    return false;
  }
}

try {
  const [rootArgument, ...paths] = process.argv.slice(2);
  if (paths.length === 0) throw new Error(USAGE);
  const root = trustRoot(rootArgument);
  process.exitCode = paths.map((path) => check(path, root)).includes(false) ? 1 : 0;
} catch (error) {
  console.error(error.message);
  process.exitCode = 2;
}
