import { assertEqual, replaceItems } from './support.js';

assertEqual(await replaceItems('(b.rule ??= ITEMS[1])(100)', '[250, 95].map(createRule)', '[95, 250].map(createRule)'), true);
