import pytest


@pytest.fixture(autouse=True)
def no_settings_from_outside(monkeypatch: pytest.MonkeyPatch) -> None:
    for name in "WINDLASS_URL", "WINDLASS_TOKEN", "WINDLASS_CA":
        monkeypatch.delenv(name, raising=False)
