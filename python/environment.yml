# What builds, checks and tests the package. scripts/python-env installs it.
channels:
  - conda-forge
dependencies:
  - python=3.13
  - urllib3=2.8.0
  - pandas=3.0.6
  - numpy=2.5.4
  - pyarrow-core=25.0.0
  - libparquet=25.0.0
  - pandas-stubs=3.0.0.260204
  - mypy=1.20.0
  - ruff=0.16.9
  - pytest=9.1.1
  - hatchling=1.32.4
  - pip
