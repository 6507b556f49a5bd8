package dev.packtable.cli.backup;

import java.util.List;
import java.util.Map;

/**
 * The refs of one repository, as layers that map names to object IDs. A later layer overrides an earlier one, and the
 * zero ID deletes. Forks and successive snapshots share the large layers.
 *
 * @param inlineLayer the last layer, which is stored in the pool's manifest
 */
record StoredRefs(List<DataFile> layerFiles, Map<String, String> inlineLayer) {}
