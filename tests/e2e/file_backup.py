"""Restores a data directory as an incremental backup tool does."""

import filecmp
import pathlib
import shutil


def restore_changed_files(directory: pathlib.Path, backup: pathlib.Path, in_place: bool) -> None:
    """Act like `rsync -a --delete`, with or without `--inplace`."""
    for path in sorted(directory.rglob("*"), reverse=True):
        source = backup / path.relative_to(directory)
        if path.is_file() and not source.exists():
            path.unlink()
    for source in backup.rglob("*"):
        path = directory / source.relative_to(backup)
        if source.is_dir() or (path.exists() and filecmp.cmp(source, path, shallow=False)):
            continue
        destination = path if in_place else path.with_name(f"{path.name}.partial")
        shutil.copy2(source, destination)
        destination.rename(path)
